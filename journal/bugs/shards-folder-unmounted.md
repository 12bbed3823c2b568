# A vault confirms writes while its folder of shards alone is unmounted

**Found by** an independent attack on [the fix for bare mount points](writes-on-a-bare-mount-point.md).

**How it showed.** With `shards` as the mount, and away for 15 s, 42 of 70 reveals were missed.

**Cause.** [The run's mark](vaults-folder-swapped.md) is in the folder above.

**Fix.** None yet. A mark among the shards would do, but a running vault whose shards are deleted would then stop repairing itself.

**Cost.** It takes a mount inside the data folder.

**Test.** `TestAVaultWhoseFolderOfShardsAloneIsUnmountedStoresNothing`, in `internal/operator/vault`, which is expected to fail.
