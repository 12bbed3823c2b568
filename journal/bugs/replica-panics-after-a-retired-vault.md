# Once a vault had been retired, a replica on an empty disk could not start

**Found by** an independent test of histories under faults.

**How it showed.** A vault was replaced by amendment. Once its stay and the receipt window were over, a replica that started on an empty disk or an old copy, or that had been off all the while, panicked at every start. The default policy was enough.

**Cause.** A replica measured the stay by the lengths in the seals, which the others had forgotten. So it took the stay to be unfinished, and tried to prune up to a seal that nobody had.

**Fix.** It takes a forgotten epoch's length from the archive's certificate, which is kept for ever. And no epoch expires while the seal after it is missing.

**Cost.** None.

**Test.** `TestAReplicaOnAnEmptyDiskFindsThatAStayIsOver`, in `internal/replica/rules`.
