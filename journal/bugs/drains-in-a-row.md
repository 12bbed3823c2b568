# One receipt bought a closed link another 15 minutes, for ever

**Found by** a reading of the rule for [drains](../drains.md).

**How it showed.** A tap could drain, start again until each checker had one receipt, and drain again. Its link was then nearly always closed, with no charge to the gap budget.

**Fix.** A checker adds up the closed time, and takes off the time for which the link is open. It excuses nothing beyond 45 minutes of that, so that an upgrade can still be rolled back at once.

**Test.** `TestALinkThatOpensOnlyForAReceiptCannotDrainForEver`, in `internal/checker`.
