# A renewal let vaults prune a padded answer that it had not renewed

**Found by** an independent reading of the fixes.

**How it showed.** An independent test then ended three streams just before a renewal, on a quiet link with `hold = 0`. With no fault, 17 samples were missed, and the honest operator was not compliant.

**Cause.** The tap took a connection's first held record to need the oldest text. But a renewal raises that record's number, and not that of an answer which ended after the renewal was asked for.

**Fix.** The tap takes the least of all the held records.

**Cost.** None.

**Test.** `TestVaultsKeepWhatEveryHeldRecordNeedsThoughTheFirstIsRenewed`.
