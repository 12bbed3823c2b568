# With read-only keys, vaults ran on a bare mount point

**Found by** an independent test of a deployed site.

**How it showed.** After a reboot without the disk, four reveals were missed, and the honest operator was `not-compliant`.

**Cause.** A node that could not write its note of mounts only warned. Nothing guarded a first start.

**Fix.** A node that has a disk of its own refuses to start unless the note says so. Any start is refused while `/etc/fstab` has an unmounted disk for the folder. A folder that a sandbox binds onto itself passed for that disk at first.

A first start on a host that declares the disk nowhere cannot be told from one that has none. Nor can the disk's late coming be told from a replacement, on which a node must start. So a vault whose first disk comes later runs, and refills if it can. Until it has, no vault gives a sample up, and its readiness says to copy the covered folder. Only root could read that from under the mount. A cheat that claims this gains what silence would: its samples stay pending, and count as bad.

**Cost.** Read-only keys need `CACHE_DIRECTORY`, which the unit and the chart set.

**Test.** `TestANodeWithADiskDoesNotRunWithoutItsNote`, `TestAFirstStartWaitsForTheDiskThatTheHostDeclares`, `TestADiskThatIsMountedLateCostsNoReveal`, `TestAClaimThatADiskCoversTheSamplesOnlyPutsTheirMissOff`.
