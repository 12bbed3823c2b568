# Ledger time went back after a loss of disks, and an outage read as compliant

**Found by** an independent test of the replicas.

**How it showed.** One replica had long been down, and two others lost their disks in an outage. Ledger time went on from the old replica's count, and the standing was compliant.

**Cause.** A replica caught up only with a count that two had reached, and empty disks counted as zeros. New watches then overlapped old ones, which the reader dropped, and it took the old ones for the present.

**Fix.** A replica also catches up with what the saved watches prove, by its own word or that of two. One whose disk was lost does not count towards the clock's majority until it has copied the facts. A reader no longer takes old watches for a skewed clock.

**Cost.** Ledger time waits until a majority has its facts.

**Test.** `TestLedgerTimeDoesNotGoBackWhenOnlyOneReplicaHasIt`, in `test/coverage`.
