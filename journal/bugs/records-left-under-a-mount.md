# Replicas leave committed records under a mount (open)

**Found by** an independent test of [the pinned folders](replica-overwrites-returning-disk.md).

**How it showed.** Three replicas had each once started before their disks, which left folders under their mount points. Later the disks were unmounted. The replicas exited, were started on those folders, caught up from the fourth, and served.
The fourth was killed, and 42 more requests were answered. When the disks were mounted again, the three exited and were started on them. With all four running on their own disks, the history was lost: `a majority of the replicas' disks went back in time`.
If the fourth stayed up, nothing was lost.

**Cause.** A replica cannot tell a mount point from a new disk, so it commits there. When its folder is swapped it exits, and takes nothing along. Its own disk is by then an old copy.

**Fix.** None yet. Before it exits, a replica could copy the folder that it holds open into the new one, or leave a note there, so that its next start names the hidden folder.

**Cost.** Service stops. The records are still under the mounts; going back to those folders has not been tried.

**Test.** `TestRecordsThatWereCommittedOnMountPointsOutlastTheMount`, in `test/replicas`, is expected to fail.
