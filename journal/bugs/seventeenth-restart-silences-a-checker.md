# A checker's seventeenth restart silenced it for the epoch

**Found by** a reading of the code.

**How it showed.** After a crash loop the checkers probed, but no receipt was reported until the next seal.

**Cause.** Each process begins a report, and replicas take 16 from a checker in an epoch.

**Fix.** A process whose first report is refused goes on with one that a majority has saved, with all its counts and sightings. The time between the processes is still unprobed.

**Cost.** One listing at such a start. The probes of the dead process's last second are not allowed for.

**Test.** `TestCheckersGoOnReportingAfterAnyNumberOfRestartsInAnEpoch`, in `test/coverage`, and `TestAResumedReportKeepsItsSightingsAndLeavesOutTheTimeBetweenProcesses`.
