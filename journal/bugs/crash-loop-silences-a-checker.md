# After a crash loop, a checker could report no bypass

**Found by** an independent reading of the replicas' limits.

**Cause.** Each start of a checker begins a new report, and replicas take 16 for an epoch.

**Fix.** They take 16 more if those have a doubt about a link. Clean counts are still refused, which can only leave coverage unconfirmed.

**Cost.** A lying checker can store twice as many reports.

**Test.** `TestACheckerCanReportABypassAfterACrashLoop`.
