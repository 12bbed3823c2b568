# Two lagging replicas of six called the office, the checkers or the inspection late

**Found by** independent tests of the replicas and of suspected wrong answers.

**How it showed.** Two replicas could be called, but could not dial the others. The other four finished every epoch in time, yet there was a permanent `draw-overdue`, `reveals-overdue` or `verdict-overdue`.

**Cause.** Ticks of ledger time are pushed, and facts are pulled. So the two heard time pass, and went on timing a stage that had long ended.

**Fix.** A replica times an epoch's stages only while it has copied from a majority within the last four seconds. When it finds that it has not, it takes back what it counted since.

**Cost.** None.

**Test.** `TestReplicasThatLagCallNobodyLate` and `TestTwoLaggingReplicasDoNotCallTheOfficeLate`.
