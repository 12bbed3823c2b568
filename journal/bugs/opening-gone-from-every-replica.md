# A challenge whose opening is gone from every replica never ends

**Found by** a review of the fixes to the replicas' storage.

**How it showed.** On the fake clock, an epoch's openings were deleted at every replica while two checkers were down. The epoch was never archived.

**Cause.** The reveal is on record, so the vaults do not send it again, and the checkers have nothing to replay.

**Fix.** None yet. A missed reveal would blame the operator for the replicas' loss. The vaults would have to hand the opening in again.

**Cost.** The challenge stays pending, and counts as bad.

**Test.** `TestAChallengeWhoseOpeningIsGoneFromEveryReplicaEnds`, in `test/replicas`, which is expected to fail.
