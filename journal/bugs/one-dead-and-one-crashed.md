# With one replica of four dead, a crash of another stopped everything

**Found by** an independent test of the known limits.

**How it showed.** Three replicas ran on sound disks, and nothing was served until the dead one started.

**Cause.** A starting replica needed a running majority that did not count itself. Of four, that is all the others.

**Fix.** Every majority of four or six includes one of any half. So a replica whose disk shows no loss may catch up from a running half. It still trusts nothing to its own disk, so an old copy does no harm. Raft's guard has that half move to a later term first. A clean stop now needs a token from half, so that no such start can miss every holder.

**Two that stop beside a dead one** stayed down too, even if both stopped cleanly, because the second found only one replica to give it a token. One token proves nothing: the replica may have come back while the holder was cut off, committed with the other two, and then been restored from a copy of its stop. So it now resumes together with the other that stopped. The holder must redeem a token of each, and each disk must show the other's last incarnation number. The first of the two to come back unseen would have had to catch up from the second, whose disk would show a higher number. The comment on `resumeInPair` has the whole argument.

If one of the two crashed, or the holder has restarted, or one is started twice while it waits, they still need the dead replica. Nothing then tells their disks from old copies. Six replicas have no such rule, and need it only with four of them down.

**Cost.** With a dead replica, an old disk and a liar at once, records can be lost where the replica used to wait. That is two faults beyond the promise about liars. Raft's term leaps by 1,024. The answer to a Hello has a new field. An earlier build takes a note with one token for a changed one, and catches up.

**Test.** `TestWithOneOfFourDeadAnotherComesBackFromACrashOrAnOldCopy` in `test/replicas`, and `TestHalfOfAnEvenClusterBringsAnOldCopyUpToDate` in `internal/replica/raftkv`. `TestWithOneOfFourDeadTwoOthersComeBackFromCleanStops`, in `test/replicas`. `TestTwoStopsThatDoNotKnowEachOtherResumeNothing`, in `internal/replica/lanes`, fails if the numbers are not compared.
