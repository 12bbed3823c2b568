# A late replica's records turned a loss into concealment

**Found by** an independent test of recovery, on real processes.

**How it showed.** The site was restored, and the fourth replica started late, from a copy two seconds newer. A true receipt from after that copy gave `receipt-missing`.

**Cause.** A lane that grew after a cold start was taken to have its whole end. But the growth came from the fourth replica's old disk.

**Fix.** What an awaited replica brings counts as there at the cold start.

**Test.** `TestRecordsThatALateReplicaBringsEndNoDoubtAboutTheLanesEnd`.
