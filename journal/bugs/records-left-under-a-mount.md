# Replicas left committed records under a mount

**Found by** an independent test of [the pinned folders](replica-overwrites-returning-disk.md).

**How it showed.** Three replicas had each once started before their disks, which left folders under their mount points. Later the disks were unmounted. The replicas exited, were started on those folders, caught up from the fourth, and served.
The fourth was killed, and 42 more requests were answered. When the disks were mounted again, the three exited and were started on them. With all four running on their own disks, the history was lost: `a majority of the replicas' disks went back in time`.
If the fourth stayed up, nothing was lost.

**Cause.** A replica could not tell a mount point from a new disk, so it committed there. Its own disk was by then an old copy.

**Fix.** It keeps [the same note as a vault](late-disk-after-a-quiet-spell.md), and does not start while nothing is mounted where its data was.
Carrying the hidden folder over at the exit would not have helped a replica that is killed first, and would have had to overwrite a disk that may be the newer one.

**Cost.** As for a vault. If ordinary folders are moved away from three replicas and later put back, a majority is on [old copies](replicas-on-old-copies.md), and the replicas stop.

**Test.** `TestRecordsThatWereCommittedOnMountPointsOutlastTheMount`, in `test/replicas`, which now has real mounts.
