# Votes and reveals that a short rollback lost were never made again

**Found by** an independent test of the verdicts.

**How it showed.** Every replica went back a few seconds. Twenty mismatches turned to pending for good. In another run the reveals were lost, and every link stopped, blaming the vaults.

**Cause.** A checker's queue dropped each reveal that it had ever returned, and a tap's set of revealed challenges only grew.

**Fix.** Once two replicas have restarted, a checker lists its unvoted reveals from the start, and passes over only those in progress. A tap takes a challenge to be open again if a majority lacks its reveal. One liar can bring about neither.

**Cost.** A few votes may be sent twice after two replicas' restarts.

**Test.** `TestVotesThatRestoredReplicasLackAreCastAgain` and `TestARevealThatAMajorityHasLostIsTakenAgain`.
