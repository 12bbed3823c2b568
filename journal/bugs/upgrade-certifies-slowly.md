# An upgrade certified old epochs' timesheets a few a second

**Found by** upgrading an aged cluster of f980cadb. Until the last old epoch had its timesheet, nothing was archived and no recent period could be judged. A year's epochs would have taken five to seven hours.

**Cause.** Each timesheet had a slot of its own, and waited for the one before.

**Fix.** One slot chooses [a backlog](../timesheets.md#old-clusters) of up to 256. The gauge `tapseal_replica_timed_epoch` shows how far the replicas have come.

**Test.** `TestTheTimesheetsOfFormat3TakeFewBallots` and the others in its file. `TestALongPastOfFormat3IsSoonJudged` runs the real programs.
