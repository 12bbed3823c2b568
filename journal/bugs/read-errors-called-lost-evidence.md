# Read errors that passed were reported as lost evidence

**Found by** an independent test of the history under faults.

**How it showed.** All four replicas had read errors for some seconds. They logged `evidence is lost` for bundles that were intact, and `export` said that those were gone.

**Cause.** A replica that could not read a blob answered as if it lacked it.

**Fix.** It now says that it may have the blob. Taps are still asked for their spares at once. The replicas report the errors only if they last for a minute, as `evidence cannot be read`. Saying nothing would hide a bad sector under the last copy.

**Cost.** One more field between replicas. While any replica has an unreadable file of bundles, a true loss of one is reported a minute later, in those words.

**Test.** `TestReadErrorsOnEveryReplicaAreNoLossAndAreReportedOnlyIfTheyLast`, in `test/replicas`.
