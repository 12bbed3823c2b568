# Replacing disks one at a time made the replicas forget that their history was in doubt

**Found by** an independent test of [the fix for old copies](replicas-on-old-copies.md).

**How it showed.** Replicas that had stopped for good served again once each had been emptied in turn, and complaints convicted the operator. In the same way an unproven receipt became concealment. Two replicas that restarted while a third awaited reminders skipped the wait. Nobody stopped copies that lacked only a tap's first lane, or the audit of their last seal.

**Cause.** A replica's notes on a cold start were its own. One that caught up from it took its history without them, and counted it as having kept running.

**Fix.** A replica that awaits reminders, or has stopped, vouches for no other. One that catches up takes the notes that two of its sources have, and so does one that is about to prove a receipt missing. A tap's word also counts while the ledger has no lane of it. Checkers also remind the replicas of the last settled epoch, for which it takes two. We also tried letting one checker and one tap end the wait. Two that had been off since before the copies then gave second roots, so that was undone.

**Cost.** New fields in the protocol. A listed tap that has never had a lane can stop the replicas for good, by lying.

**Test.** `TestACheckerAndATapThatWereOffBeforeTheCopiesEndNoWait`, `TestCheckersStopReplicasThatHaveForgottenAnAudit`, `TestATapWhoseOnlyLaneIsLostSendsItAgain`, `TestEmptyingStoppedReplicasInTurnDoesNotStartThemAgain`, `TestAReplicaThatAwaitsRemindersVouchesForNoOther` and `TestARecordThatNobodyRemembersIsNoConcealment`, in `test/replicas`.
