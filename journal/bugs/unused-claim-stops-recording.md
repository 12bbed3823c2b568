# A link read as not recording for good once its next lane was claimed and not used

**Found by** an independent test of the operator's tools.

**How it showed.** A tap's host died, and the tap was moved. When the old host came back, its tap claimed a lane, heard of the move, and exited. The new tap went on recording everything. But all later time was unrecorded, `status` called the tap not ready, and training gave no finding, since no tap seemed to be recording.

**Cause.** A claim alone ends no lane, because a liar can keep claims for later. Yet the replicas judged a link by the latest lane that was claimed. And a tap claimed before it asked for amendments.

**Fix.** A tap asks first. The replicas count a link as recording, and as having no gap, while it writes an earlier lane that is still open. The gap after the unused lane begins only when that ends. Having the tap move on to a new lane would have let a liar end a healthy one.

**Cost.** One more call before a tap opens a lane, and six lines of the tap.

**Test.** `TestALinkGoesOnRecordingOnceItsNextLaneIsClaimedAndNotUsed` and `TestATapThatWasDownWhileItWasMovedClaimsNoLaneOnItsOldHost`, in `test/restarts`.
