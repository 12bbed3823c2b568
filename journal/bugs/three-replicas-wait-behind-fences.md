# Three sound replicas stayed down if every lane was fenced

**Found by** reading [an earlier fix](three-replicas-wait-for-a-dead-one.md), which left this open.

**How it showed.** No link was serving, the replicas were killed, and three came back. They waited for the fourth.

**Cause.** Only a tap's commits dated the disks closely enough to rule out old copies. For the same reason, copies from just after a tap's last commit passed, however old they were.

**Fix.** A replica gives offices and checkers a stamp of what it has synced: the time of its last watch, and its first 16 undecided slots. They repeat it in their reminders. Three replicas wait if they are behind any stamp. If no tap was serving, two parties' stamps must also be at most 3 s older than the disk, since an older one is from a node that was cut off.

The file of ledger time would not do, since replicas that are starting go on counting.

**Cost.** About 100 bytes in each reminder and its answer. Copies from the last 3 s in which any office or checker heard from the replicas can still pass, so a later slot can be decided again. [Pledges](../pledges.md) rule that out for seals. They still wait if every tap, office and checker had been cut off for longer.

**Test.** `TestThreeSoundReplicasStartThoughEveryLaneWasFenced`, and `TestThreeOldCopiesWaitThoughNoTapHasServedSince`.
