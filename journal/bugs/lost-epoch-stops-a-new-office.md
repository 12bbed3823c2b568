# After one old epoch was lost, an office with an empty disk never drew again

**Found by** an independent test of the ledger.

**How it showed.** 150 epochs later, none had been drawn.

**Cause.** To skip ahead, the office needed the summary of every epoch between.

**Fix.** It accepts holes, if the seal to which it skips has a valid draw. Only an office can have made that.

**Cost.** Across a hole, the office cannot check that the roots form a chain.

**Test.** `TestALostChapterFailsOnlyThePeriodsThatNeedIt`.
