# An old epoch that every replica had lost kept out every empty replica

**Found by** deleting one chapter's facts from all four replicas, and then emptying one. It never became ready, so no disk could be replaced again.

**Cause.** A replica saves certificates only in order, and nobody could give it the lost ones. Nor did any replica ever say that it had lost them. Its error joined the loss with another error, which the file layer takes for no proof.

**Fix.** The new replica [takes what remains of the chapter](../chapters.md#what-we-nearly-missed), and goes on. Checking a claim of loss makes work for every replica, so one that brings it no further is checked at most once a second. At first only false claims were, and a liar could truly claim to lack epoch 0. Damage to the chapter's other epochs and to its bundles is now mended too, and each lost epoch is reported, not only the first.

**Test.** `TestAnEmptyReplicaJoinsAfterEveryOtherHasLostAChaptersFacts`, `TestReplacingEveryDiskLosesNothingBesideALostEpoch` and `TestALaneThatALostEpochClosedStaysClosedAndAccusesNobody`. `TestEveryDiskIsReplacedBesideALostChapterWhoseBackupThenTurnsUp` runs the real programs.
