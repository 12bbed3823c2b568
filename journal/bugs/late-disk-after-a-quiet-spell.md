# After a quiet spell, vaults whose disk came late lost what they had confirmed

**Found by** an independent attack on [the fix for late disks](late-disk-loses-new-answers.md).

**How it showed.** The audit had finished before the vaults' host was rebooted. They confirmed 51 requests on the bare mount point, and exited when the disk was mounted. All 40 reveals were missed.

**Cause.** With everything settled, an empty folder lacks nothing, so the vaults had no reason to withhold. They then left that run's files under the mount.

**Fix.** A vault keeps a note, off its disk, of the mount points at which it has found its data. While nothing is mounted at one of them, it exits at its start. Any disk will do, so one that is new, wiped or restored needs no person.

A vault that has no such note yet may still run on a mount point. It holds its folder open, and before it exits it copies the files of shards into the folder that has taken its place, if that is its own and has room.
We weighed withholding on every empty folder. That would stop new clusters and true replacements for two epochs, and would not cover an old folder.

**Cost.** A node whose disk has died stays down until another is mounted, or somebody deletes the note. Something must start it again.
The note cannot protect a node's very first start, nor one that has nowhere to write it, which it logs. Kubernetes is such a place, but starts no pod without its volume.
Somebody who moves an ordinary folder away and later puts it back has emptied the disk and then restored an old copy. No vault can find what was moved away meanwhile. `status` reports that loss, and putting the newer folder back mends it.

**Test.** `TestVaultsThatStartBeforeTheirDisksAfterAQuietSpellLoseNoAnswer`, which now has real mounts, and `TestANodeRunsOnlyWhileSomeDiskIsMountedWhereItsDataWas`. `TestAVaultWhoseFolderOfShardsAloneIsUnmountedStoresNothing` covers the copy.
