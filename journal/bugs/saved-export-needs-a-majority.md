# `export --saved` needed a majority after a restart

**Found by** an independent test of the replicas.

**How it showed.** An epoch with mismatches waited for its third checker. All replicas stopped, and one started. It could not give the bundle.

**Cause.** Proving a sample demanded a replica that had caught up, although each proof is checked against the sealed head.

**Fix.** It no longer does.

**Cost.** None.

**Test.** `TestOneRestartedReplicaGivesTheEvidenceOfAnEpochUnderReview`, in `test/replicas`.
