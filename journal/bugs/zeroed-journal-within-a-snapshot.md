# A zeroed journal went unnoticed after a crash within a snapshot

**Found by** an independent test of the operator's tools, in which `fsck` passed a zeroed `lanes/journal.0`.

**How it showed.** That is usually right: a journal's file begins as zeros, and once a snapshot has replaced it nothing in it counts. So we zeroed each file after four kinds of stop. In one of the eight cases synced records were lost, and neither `fsck` nor the replica noticed.

**Cause.** While a snapshot is written both files count, but the sync point covered only the newer.

**Fix.** A second sync point, `journal.ended`, says where the older one ended. Like [the first](damage-passes-for-a-crash.md), it is not synced.

**Cost.** A write of 20 bytes for each snapshot. A folder without that file opens as before.

**Test.** `TestZerosInTheJournalAreReportedWheneverTheyLoseARecord`.
