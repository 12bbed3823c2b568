# Old terms and profiles passed claims that they could not support

**Found by** a review of what upgraded sites keep, and an independent test of the standing.

**How it showed.** With no declared volume, filler made the draw 26 times thinner, and the claim held. It held under profiles behind which a cheat can hide. With no `engine_percent`, seeded clients made an honest site `over-budget`.

**Cause.** The commands refuse such terms when they are new, but the standing only warned of those that were already signed.

**Fix.** From level 2 [the claim is unconfirmed, and names the amendment](../outdated-terms.md). A trial with stand-ins, or on loopback, needs no volume. An operator's own requests [still pass for customers'](few-requests-pass-for-customers.md).

**Test.** `TestTermsThatCannotSupportAClaimLeaveItUnconfirmedFromLevel2` and `TestWithNoShareForEnginesClientsLeaveASiteOnlyUnconfirmedFromLevel2`.
