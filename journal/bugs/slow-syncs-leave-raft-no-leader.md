# With syncs of 0.3 s Raft kept no leader, and the audit all but stopped

**Found by** an independent check of recorded histories.

**How it showed.** On slow disks, epochs were sealed late or not at all, while the links went on serving.

**Cause.** A store neither ticks nor sends while it writes, and a write is two syncs. That outlasted the election's timeout of half a second. Also, each caller that waited to sync the facts found something newer and synced again, so that their queue outlasted the limit on a call.

**Fix.** Each store tells its peers how long its last write took. All stretch their ticks so that a timeout is at least four of the slowest write, up to sixteen times the usual. Callers that wait share one sync.

**Still open:** the audit now moves, but slowly. The first slow write still costs an election, and a decision takes five to ten seconds. The check that found this asks for two epochs of 20 s to be settled in 70 s, and gets one. Writing outside Raft's loop would save the election, and was not built.

**Cost.** While one disk is slow, or a liar says so, a dead leader takes up to 16 s to replace. No request waits for that.

**Test.** `TestALeaderLastsOnSlowDisks`, in `internal/replica/raftkv`, and `TestCallersThatWaitShareOneSync`, in `internal/replica/saved`. `TestALeaderOutlastsTheFirstSlowWrite` is expected to fail.
