# A tap's power cut lost its last second of records

**Found by** reading the fix by which taps send records again.

**How it showed.** A tap lost power, and the replicas were restored from copies of the open epoch. All 40 answers of the last moment read `missing`.

**Cause.** The tap synced its file of unsealed records once a second, and no answer waited for that.

**Fix.** The tap syncs each batch while the replicas do, and releases its text after both. If a record has waited half a second for the tap's disk, none waits until the disk has caught up. So a tap still serves on a disk that is full or hung, and its records then have only the replicas' copies.

**Cost.** One more sync for each group of batches, beside the replicas' and not after it. A tap's disk that is slower than theirs now sets the delay, and one that fails costs one pause of half a second.

**Test.** `TestWhatATapReleasedOutlastsItsPowerCutAndTheReplicasRestore`, and `TestAnswersWaitForTheTapsDiskUnlessItHangs`. The test that had marked the bug restored the tap's disk to before the answers, which no sync survives. The new one cuts its power.

With one client on one machine, the median delay was 4.2 ms, against 4.0 ms in the last release, in one run of 200 requests each.
