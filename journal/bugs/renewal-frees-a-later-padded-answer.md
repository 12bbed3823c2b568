# A renewal let vaults prune a padded answer that it had not renewed

**Found by** an independent reading of the fixes.

**How it showed.** In a unit test. A sample of that answer would have been a missed reveal, with no fault.

**Cause.** The tap took a connection's first held record to need the oldest text. But a renewal raises that record's number, and not that of an answer which ended after the renewal was asked for.

**Fix.** The tap takes the least of all the held records.

**Cost.** None.

**Test.** `TestVaultsKeepWhatEveryHeldRecordNeedsThoughTheFirstIsRenewed`.
