# Without a majority of the replicas, a saved violation did not show

**Found by** reading the project's own limits.

**How it showed.** In a test, two of four replicas were killed after a mismatch. A new reader got only an error. Full disks, which the operator can cause, do the same.

**Cause.** Every listing first needed a majority that could write.

**Fix.** If no listing can be had, the reader asks each replica for what it has saved itself, and verifies that as usual. It uses the answer only if that proves a violation, and says that there may be more. Only a replica that has caught up answers so.

**Cost.** A reading that fails takes up to three seconds longer.

**Test.** `TestAMismatchStillShowsWithoutAMajorityOfTheReplicas`, in `test/replicas`.
