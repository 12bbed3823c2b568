# A node whose disk hung stopped following the ledger

**Found by** an independent test of the core.

**How it showed.** After an amendment lengthened the epoch, a tap with a frozen disk stopped its link, and blamed the replicas.

**Cause.** The goroutine that follows the ledger also saved the amended accord.

**Fix.** Another goroutine saves it.

**Cost.** None.

**Test.** `TestANodeFollowsTheLedgerWhileSavingAnAmendmentHangs`.
