# Full replicas deleted openings on votes that no disk held

**Found by** an independent check of recorded histories.

**How it showed.** Another program filled the replicas' disks while an epoch was being replayed. The votes came and could not be synced, and each replica deleted the openings to make room. After a crash the votes were gone too, and the epoch never got its verdicts.

**Cause.** The sweep went by the facts in memory. It runs only on a full disk, which is when those are least likely to be synced.

**Fix.** A replica syncs its facts before it deletes any opening. So each disk has either the opening or the votes that made it needless. The other deletions rest on certificates, whose values a majority has synced before it signed.

**Cost.** A disk that is too full to sync frees [only what earlier syncs allow](sweep-needs-a-sync.md).

**Test.** `TestASweepDeletesNoOpeningOnVotesThatAreNotSynced`, in `internal/replica`.
