# Two paused replicas of six could still make a false finding of seal-overdue

**Found by** running again the script that first showed [a seal that is seen late](seal-seen-late.md).

**How it showed.** Two replicas were paused across a seal that was on time. In one run, a finding said that it took 30 s, and the next seal gave its epoch of 20 s a length of 26.

**Cause.** A replica believes that a seal was late only if the next seal's length bears that out. But the two put the delay that they saw into their own reports for that seal. If both reports were among its four, they made the median.
They counted the time since the seal twice: as part of the open epoch, by ledger time, and as part of the one before, by their own clocks.

**Fix.** What a replica counts for the open epoch, it takes off the epoch before. The sum is still all the time that has passed, so no traffic gets fewer samples.

**Cost.** None.

**Test.** `TestTwoReplicasThatWerePausedAcrossASealDoNotCallItLate`, in `test/replicas`.
