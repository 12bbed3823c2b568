# The text of a failed sample had one copy

**Found by** reading the code.

**How it showed.** In a test on the fake clock, the vaults lost their disks one at a time. Afterwards `tapseal explain` could explain no mismatch.

**Cause.** Only the vault that had revealed a sample kept it, and its shards were pruned long before.

**Fix.** Three vaults, chosen by the sample's number, copy each failed sample from whichever vault has it, every five seconds. They evict no failed sample for that. A sample that has no verdict yet still has one copy.

**Cost.** Up to four copies of each failed sample, and a new call between vaults. Erasing them now takes stopping all vaults.

**Test.** `TestAFailedSampleOutlivesEveryDiskInTurnAndNoRotationLosesIt`, in `test/cheats`.
