# A bypass was missing from its own period

**Found by** the explorer, and an independent test of the four claims.

**How it showed.** A checker that was cut off reported a bypass later. The period in which it happened stayed compliant.

**Cause.** A sighting counted only in the reports that were open when it was sent and when it was counted.

**Fix.** It also counts once, as odd, in every epoch between. The checker makes reports for those that it never heard of.

**Cost.** All the epochs of such a cut are unconfirmed.

**Test.** `TestASightingCountsInEveryEpochInWhichItMayHaveHappened`.
