# An outage could vanish between two epochs

**Found by** the soak. No majority ran for 6 s, and the standing showed 3 s for the cluster's whole life.

**Cause.** This is from the logs and the code, since the run's timesheets were not kept. A seal was cut just before the outage, and published after it. Two replicas restarted meanwhile, and then reported for a rival seal. Each took that for its first report, and so put the cut after the outage. The other two put it before. A timesheet takes the lower median of four lengths, so neither epoch had the outage.

**First fix, since removed.** A replica that was down at the seal's date did not bound the cut by its own later report. That mended one cause of a split, and opened another: two fast clocks could date the cut inside the outage.

**Fix.** Replicas may split as they like. [Each timesheet begins where the last one ended](../timesheets.md#no-time-between-two-timesheets).

**Test.** `TestAnOutageCountsThoughHalfTheReplicasFirstReportAfterIt`, which now reads the timesheet and not each watch, and the two in `internal/replica/rules/split_test.go`.
