# With every vault's and gateway's disk gone and the tap restarted, `status` did not know of the loss

**Found by** the work on [unreported losses](vault-loss-unreported.md), of which it is what remained.

**How it showed.** All vaults and the gateway were wiped, and the tap restarted. `status` said that the data could bear three more losses. The loss showed only when it was drawn.

**Cause.** The extents were in the tap's memory, and on those disks. Only the replicas still knew that the lane had output, and the operator's nodes learned its records only in a draw.

**Fix.** A tap asks the replicas for the last frame of each lane of its earlier runs, until those are settled. It passes on to the vaults what two replicas name, so that no liar can raise the alarm.
Each vault reads that frame once. If it is gone the vault is not ready, and confirms no writes if it began on an empty folder. After five seconds it reports the loss. A disk that is merely old lacks the last frame too.

**Cost.** A new call, `LastFrames`, once a second from a restarted tap. It is part of version 3 of the protocol. A lane is checked only while its tap runs, and until then `status` shows that the tap is down. [A vault that starts waits for the check](late-disk-loses-new-answers.md).

**Test.** `TestALossIsReportedAfterEveryDiskOfTheOperatorsIsGoneAndTheTapHasRestarted`, `TestATapsRestartsRaiseNoAlarmAboutFramesThatArePruned` and `TestOneReplicaCannotHaveTheVaultsLookForAFrame`.
