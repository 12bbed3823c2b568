# Behind a bind mount, vaults ran without their disk and lost what they confirmed

**Found by** two independent tests of [the fix for late disks](late-disk-after-a-quiet-spell.md).

**How it showed.** The vaults saw their disk through a bind mount, as in a container. The host started without the disk. They confirmed 20 answers on its bare mount point, and once the disk was mounted their reveals were missed.

**Cause.** A node noted only its mount point, and took any mount there for a disk. A bind mount is made whether or not the host has its disk.

**Fix.** Replicas and vaults also note which folder of its file system the mount shows. On the disk that is `/` or `/data`, and on the bare mount point `/srv/disk/data`. They exit if it has changed, unless it has only lost a prefix, as when the disk has come.

**Cost.** A replacement disk that is laid out differently, say as a subvolume, needs somebody to delete the note.

**Test.** `TestANodeRunsOnlyWhileSomeDiskIsMountedWhereItsDataWas`. Its new disk now has the old one's layout, since any other looks like a bare mount point.
