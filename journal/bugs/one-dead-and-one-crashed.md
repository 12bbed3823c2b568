# With one replica of four dead, a crash of another stopped everything

**Found by** an independent test of the known limits.

**How it showed.** Three replicas ran on sound disks, and nothing was served until the dead one started.

**Cause.** A starting replica needed a running majority that did not count itself. Of four, that is all the others.

**Fix.** Every majority of four or six includes one of any half. So a replica whose disk shows no loss may catch up from a running half. It still trusts nothing to its own disk, so an old copy does no harm. Raft's guard has that half move to a later term first. A clean stop now needs a token from half, so that no such start can miss every holder.

**Still open:** two replicas that are down together, beside a dead one, even if both stopped cleanly. The one that kept running cannot tell that from this: the two came back while it was cut off, committed with the fourth, and were then restored from copies of their clean stops. One token for each stop was tried on paper, and fails in just that way. A proof that chains the two stops may be possible, and was not built.

**Cost.** With a dead replica, an old disk and a liar at once, records can be lost where the replica used to wait. That is two faults beyond the promise about liars. Raft's term leaps by 1,024.

**Test.** `TestWithOneOfFourDeadAnotherComesBackFromACrashOrAnOldCopy` in `test/replicas`, and `TestHalfOfAnEvenClusterBringsAnOldCopyUpToDate` in `internal/replica/raftkv`. `TestWithOneOfFourDeadTwoOthersComeBackFromCleanStops` is expected to fail.
