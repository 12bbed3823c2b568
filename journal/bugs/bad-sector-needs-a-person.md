# A bad sector kept a replica from starting until somebody emptied its folder

**Found by** reading the journal's own limits.

**How it showed.** In a test, a replica whose facts or journal gave an I/O error retried for ever, although the others could have refilled it.

**Cause.** An I/O error proves no loss, since storage that all replicas share may be down.

**Fix.** After a minute, and only while a majority is ready without it, the replica sets those files aside and catches up.

**Cost.** None.

**Test.** `TestAReplicaWithABadSectorRefillsItselfOnlyBesideAWorkingMajority`, in `test/replicas`.
