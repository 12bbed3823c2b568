# A stopping tap closed streams with no error

**Found by** an independent test of streams.

**How it showed.** With two replicas stalled for 0.7 s, six connections just closed.

**Cause.** The errors waited for a commit, and the server waits only 250 ms.

**Fix.** After 100 ms they go without it. Their receipts are for text that is committed already.

**Cost.** None.

**Test.** `TestAStoppingTapEndsItsStreamsThoughNothingCommits`, in `test/link`.
