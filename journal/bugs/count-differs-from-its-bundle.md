# The console's findings could differ from those of the bundle that it named

**Found by** an independent test of the history under faults.

**How it showed.** A checker ran twice, and signed two votes with different tags on each challenge. The console and `tapseal findings` then listed `skipped-replay` for different epochs, for good.

**Cause.** A reader fetched an epoch again only if it had more votes. So a count of one replica's votes became final, though the archived bundle had another's.

**Fix.** A count that was made before the archive is made again from the bundle. [Such a finding can still vanish](checker-with-two-votes.md).

**Cost.** The office verifies an epoch once more.

**Test.** `TestAFinalCountIsThatOfTheArchivedBundle`, in `internal/office/recount`.
