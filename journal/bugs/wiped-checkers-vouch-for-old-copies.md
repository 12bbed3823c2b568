# Checkers that have lost their disks vouch for replicas on old copies

**Found by** a review of the fix for replicas on old copies.

**How it showed.** On the fake clock, every replica went back to an old copy, and two checkers and the tap were wiped. With the office and the third checker down, an epoch got a second root.

**Cause.** After a cold start the replicas wait for two of the office and the checkers. A checker with an empty disk cannot tell that it once knew better.

**Fix.** None yet. Waiting for all four would let one dead checker stop every cold start.

**Cost.** It takes lost or restored disks at every replica, two checkers and the taps, all together.

**Test.** `TestReplicasOnOldCopiesWaitForAnOfficeThatKnowsBetter`, in `test/replicas`, which is expected to fail.
