# One missing receipt made every later one a bypass

**Found by** a review of the fix for [lanes whose numbers are used again](lane-number-used-again.md). It has not been seen on a cluster.

**How it showed.** In a test of the prober, the replicas twice went back to old disks just after a probe had had its receipt, an hour apart. The second probe counted as a bypass.

**Cause.** A checker took any probe that was sent after it had found a receipt missing to be from no lost time. That holds only until the replicas go back again.

**Fix.** It forgets the missing receipts whenever the replicas have not answered it for five seconds.

**Cost.** After such an outage, a forger needs two more probes to be convicted, and not one.

**Test.** `TestAMissingReceiptCountsAgainstNoProbeAfterTheReplicasNextOutage`, in `internal/checker`.
