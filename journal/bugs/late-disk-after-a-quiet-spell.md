# After a quiet spell, vaults whose disk came late still lose what they have confirmed, if they are stopped first (open)

**Found by** an independent attack on [the fix for late disks](late-disk-loses-new-answers.md).

**How it showed.** The audit had finished before the vaults' host was rebooted. They confirmed 51 requests on the bare mount point, and exited when the disk was mounted. All 40 reveals were missed.

**Cause.** With everything settled, an empty folder lacks nothing, so the vaults had no reason to withhold. They then left that run's files under the mount.

**Fix.** A vault still holds its hidden folder open. Before it exits, it copies the files of shards into the folder that has taken its place, if that is its own and has room.
We weighed withholding on every empty folder. That would stop new clusters and true replacements for two epochs, and would not cover an old folder.

**Cost.** The exit takes as long as the copy. Vaults that are stopped or killed between the start and the mount copy nothing. That is then the same as putting every vault back on an old disk, which `status` reports. The files are still under the mount. That case is open: withholding would close it, and we lacked the time to do that safely.

**Test.** `TestAVaultWhoseFolderOfShardsAloneIsUnmountedStoresNothing` covers the copy. `TestVaultsThatStartBeforeTheirDisksAfterAQuietSpellLoseNoAnswer` is expected to fail.
