# A restore erased a proven bypass, an order and a note

**Found by** an independent test of the core.

**How it showed.** All the replicas went back to copies from within the open epoch. A violation became unconfirmed, and an order opened nothing. An epoch that was archived twice could no longer be downloaded from the console.

**Cause.** Nothing remembered those facts, and the office never looked at an archived epoch again.

**Fix, and cost.** [Offices and checkers keep copies of recent facts](../restored-facts.md).

**Test.** `TestRestoredReplicasGetBackTheFactsOfTheOpenEpoch`, and `TestAReaderTakesTheSecondBundleOfRestoredReplicas`.

The second test also found that a checker which had asked only one replica since its start never saw two restart, and so did not vote again. A replica's first answer now counts as a restart.
