# On slow disks a batch waited for four syncs, and requests were refused

**Found by** `TestTheAuditMovesAndLinksServeOnSlowDisks`, which failed now and then, and an independent test of the replicas, which traced it.

**How it showed.** With syncs of 350 ms and 20 requests a second, 55 to 89 of 900 requests got 503.

**Cause.** One goroutine read the taps' batches and waited for their sync. If the audit had begun a sync, a pass took two. A batch that just missed a pass waited for two passes, and the tap refuses after 1.3 s.

**Fix.** Once a sync has taken 50 ms, another goroutine does the waiting for the next five seconds, and the reader reads on. A batch is then in the first sync that begins after it has come. The queue between the two is bounded, and time in it is not the tap's silence.

Reading again just before each sync would still allow three. Keeping the journal for the reader could deadlock with a snapshot.

**Cost.** One more wake-up for each sync, on slow disks only.

**Test.** `TestOnASlowDiskABatchWaitsForTwoSyncsWhoeverElseSyncs` and `TestNoTapIsSilentWhileASlowDiskHangs`.
