# One missing receipt made every later one a bypass

**Found by** a review of the fix for [lanes whose numbers are used again](lane-number-used-again.md). It has not been seen on a cluster.

**How it showed.** In a test of the prober, the replicas twice went back to old disks just after a probe had had its receipt, an hour apart. The second probe counted as a bypass.

**Cause.** A checker took any probe that was sent after it had found a receipt missing to be from no lost time. That holds only until the replicas go back again.

**Fix.** With a missing receipt it notes the random number that names each replica's process. A later one counts only if some replica of every majority still gives the same.
At first it forgot after five seconds without an answer from the replicas, but a script can put disks back sooner.

**Cost.** Once most replicas have restarted, a forger needs two more probes to be convicted, and not one. Each missing receipt costs a call to every replica, and up to five seconds if one hangs.

**Test.** `TestAMissingReceiptCountsAgainstNoProbeAfterTheReplicasNextOutage`, in `internal/checker`.
