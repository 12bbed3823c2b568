# Under Helm, taps and checkers forgot at each upgrade what they must remember

**Found by** a reading of the chart, in an independent test of the operator's tools.

**How it showed.** Their data folders were an `emptyDir`, and the guide said that those held nothing that matters.

**Cause.** Neither was changed when those nodes began to [guard against old copies](replicas-on-old-copies.md) of the replicas' disks.

**Fix.** The chart gives each a disk, and the guide says what it holds.

**Cost.** A volume of 1 GiB for each.

**Test.** `TestTheChartAllowsOnlySafeDisruptions`, in `test/deploy`.
