# Behind a bind mount, vaults ran without their disk and lost what they confirmed

**Found by** two independent tests of [the fix for late disks](late-disk-after-a-quiet-spell.md).

**How it showed.** The vaults saw their disk through a bind mount, as in a container. The host started without the disk. They confirmed 20 answers on its bare mount point, and once the disk was mounted their reveals were missed.

**Cause.** A node noted only its mount point, and took any mount there for a disk. A bind mount is made whether or not the host has its disk.

**Fix.** Replicas and vaults also note which folder of its file system the mount shows. On the disk that is `/` or `/data`, and on the bare mount point `/srv/disk/data`. They exit if it has changed, unless it is now a whole file system.
A third test had the same path on the disk as on the host. It also showed that taking a shorter path for a disk that has come, as we did at first, could then refuse the true disk.
So they also note whether the mount is on the disk that holds the note, which is the host's own as a rule. A move onto that disk is refused, and a move off it is a disk that has come.

**Cost.** A replacement disk that is laid out differently, say as a subvolume, needs somebody to delete the note. Where the paths are the same, the note must be on the disk that has the bare mount point, or nothing tells that from a new disk.
If the note is on another disk than the host's own, a host that gets its first data disk is refused until somebody deletes the note, unless the mount shows that whole disk. Its path gets shorter, just as when a subvolume goes missing.

**Test.** `TestANodeRunsOnlyWhileSomeDiskIsMountedWhereItsDataWas`. Its new disk now has the old one's layout, since any other looks like a bare mount point.
