# With two replicas measuring, a gap over the budget could give no finding

**Found by** a reading of the journal.

**How it showed.** Only in a unit test: one replica saw the budget passed just before a seal, and the other just after.

**Cause.** Each measured it once, under that epoch's number, and a finding needs two measurements of one topic.

**Fix.** A replica whose measurement has stayed alone repeats it at the next seal.

**Cost.** If measurements spread more slowly than an epoch lasts, one gap can give two findings.

**Test.** `TestTwoReplicasThatSeeTheBudgetPassedInDifferentEpochsStillMakeAFinding`, in `internal/replica/rules`.
