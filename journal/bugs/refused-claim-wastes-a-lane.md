# A claim that was refused could still use up a lane

**Found by** the long test `TestATapThatKeepsCrashingServesEachTimeAndIsAudited`, in one run of three.

**How it showed.** Of 255 receipts that the early seal should have covered, one was only `committed`.

**Cause.** Nothing was lost. `committed` means that the record is on a majority and its lane is still open, and a closed lane would have given `missing`. So one more lane had been opened than there were restarts, and the seal came one answer sooner.
A tap that restarts often may claim one lane a second, by each replica's own clock. If one replica took a claim that two refused, the claim spread, while the tap made a new one for the lane after. The empty lane counted as a restart. We reproduced that by making one replica forget the time of the last claim. The test's own failure did not come back in five more runs, so that it had this cause is an inference.

**Fix.** A tap repeats a claim that was refused, until it is taken or has a rival.

**Cost.** None.

**Test.** `TestAClaimThatOnlyOneReplicaTookCostsTheTapNoLane`, in `internal/replica`.
