# A restarted office posted findings newest first

**Found by** an independent test of what inspectors are told.

**How it showed.** An office started without its cache, and the webhook got the findings of late epochs before those of early ones. The guide says that the oldest comes first.

**Cause.** After a start the office reads the newest epochs first, and it posted whatever it had read so far.

**Fix.** Findings wait until it has reached the first epoch. They go at once if it has got no further for a minute, since the lost evidence of one old epoch must not silence the webhook.

**Cost.** After a start on an empty disk, new findings wait for the whole history to be verified. That takes three hours of one core for a year. A standing of `not-compliant` is still posted at once, and the console shows the findings meanwhile.

**Test.** `TestFindingsArePostedOldestFirstWhileTheOfficeWorksBack`, in `internal/office/console`.
