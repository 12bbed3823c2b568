# After 2^32 changes, a replica's listings never ended

**Found by** an independent reading of the replicas.

**How it showed.** It was not seen, since it takes months with no restart. In a test, a cursor beyond that revision started the listing again.

**Cause.** A cursor had 32 bits for the revision.

**Fix.** A cursor is the sum of the process's random number and the revision.

**Cost.** None.

**Test.** `TestCursorsOutlastFourBillionChanges`, in `internal/replica`.
