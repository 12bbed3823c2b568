# Taps refused everything while the audit was slow but moving

**Found by** an independent test of the known limits.

**How it showed.** With 300 ms for each of the replicas' syncs, every request got 503 after about a minute.

**Cause.** There were two. Raft's loop is silent while it writes, and one write took as long as an election's timeout, so nearly every decision deposed the leader. And a tap ran up a debt whenever any opening had waited for 1.5 s, and only an empty backlog cleared it. On slow disks some opening has always waited that long.

**Fix.** Raft [keeps the pace of its disks](slow-syncs-leave-raft-no-leader.md). Waiting openings add nothing to the debt. A tap stops for them only if none is recorded for a whole `overdue`. The replicas still stop service when an epoch's openings come later than its deadline and `overdue` together, so an audit that is truly overloaded slows the service to its own pace.

**Cost.** None beyond that of Raft's pace.

**Test.** `TestTheAuditMovesAndLinksServeOnSlowDisks`, for which the fake clock's disks can now be slowed, and `TestATapServesWhileItsOpeningsAreRecordedSlowly`.
