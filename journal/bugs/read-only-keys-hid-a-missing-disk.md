# With read-only keys, vaults ran on a bare mount point

**Found by** an independent test of a deployed site.

**How it showed.** After a reboot without the disk, four reveals were missed, and the honest operator was `not-compliant`.

**Cause.** A node that could not write its note of mounts only warned. Nothing guarded a first start.

**Fix.** A node that has a disk of its own refuses to start unless the note says so. Any start is refused while `/etc/fstab` has an unmounted disk for the folder. A first start on a host that declares the disk nowhere cannot be told from one that has none.

**Cost.** Read-only keys need `CACHE_DIRECTORY`, which the unit and the chart set.

**Test.** `TestANodeWithADiskDoesNotRunWithoutItsNote`, `TestAFirstStartWaitsForTheDiskThatTheHostDeclares`.
