# A checker on an empty disk let a restore erase verdicts

**Found by** an independent test of [an earlier fix](restore-reverses-verdicts.md).

**How it showed.** The one checker that still had an epoch's mismatches started ten seconds late. Its copies were refused.

**Cause.** Any two checkers ended the wait for copies, even if their disks were empty or old.

**Fix.** Reveals wait for every checker, or for two that kept running.

**Cost.** After a cold start of the replicas and a checker, another checker's absence holds up the reveals, as it already did the seals.

**Test.** `TestACheckerOnAnEmptyDiskEndsNoWaitForCopies`.
