# A lying replica could make one sighting spoil every later epoch

**Found by** a reading of the code.

**How it showed.** After one odd probe, every later report of that checker had one.

**Cause.** A sighting counts in each epoch that [may have begun before it](../../internal/checker/late.go), by the highest age that any replica gives.

**Fix.** It reaches at most three epochs that two replicas have since said were open. No more can have been cut by then.

**Cost.** A liar can still stretch it that far.

**Test.** `TestAReplicaThatOverstatesEveryEpochsAgeCannotMakeOneSightingLast`, in `internal/checker`.
