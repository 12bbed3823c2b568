# A restart hid a proven violation

**Found by** an independent check of clients' records.

**How it showed.** After a power cut with one replica away, the standing named no violation, although three replicas had saved it.

**Cause.** A replica gave its saved evidence only once it had caught up.

**Fix.** It gives it at once. The reader verifies it, and takes it only as proof of a violation.

**Cost.** None.

**Test.** `TestAReplicaGivesWhatItHasSavedBeforeItHasCaughtUp`.
