# A challenge whose opening is gone from every replica and from its tap never ends (open)

**Found by** a review of the fixes to the replicas' storage.

**How it showed.** On the fake clock, an epoch's openings were deleted at every replica while two checkers were down. The epoch was never archived.

**Cause.** The reveal is on record, so the vaults do not send it again, and the checkers have nothing to replay.

**Fix.** In part. A tap keeps each encrypted opening in memory until its epoch has all its verdicts, up to 32 MiB in all. When a majority of the replicas says that an epoch lacks one, it posts that epoch's again, and the replica stores those that its reveals name. So the loss of every replica's copy now mends itself.

What is left is the loss of all five copies: those of the four replicas, and the tap's. No verdict would then be right. A miss would blame the operator for the inspection's loss, and a match would pass a sample unchecked.
Nor can the opening be made again. The vaults prune a settled epoch, and what the revealing vault keeps for `tapseal explain` is one copy, may be evicted, and lacks the frame's leaves. A further copy anywhere would only raise the number of losses that it takes.
The loss is reported, and [any copy of the files mends it](../../docs/operate/replicas.md#evidence-is-lost). Otherwise the parties sign a successor accord.

**Cost.** The tap's memory, and a new field in the protocol. While an opening stays lost, taps post that epoch's others every ten seconds. Its challenge stays pending, and counts as bad.

**Test.** `TestAChallengeWhoseOpeningIsGoneFromEveryReplicaEnds`, in `test/replicas`. `TestAChallengeWhoseOpeningIsGoneFromEveryReplicaAndItsTapEnds` is expected to fail.
