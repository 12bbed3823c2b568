# Three more ways in which an unmounted disk gave a vault final misses

**Found by** an independent test of the operator's procedures.

**How it showed.** A vault that had started on a read-only disk later confirmed answers on the bare mount point. In an upgrade, a disk that was mounted two seconds late was never read. And vaults whose disk was away for 130 s gave its samples up.

**Cause.** The first could not write [its mark](vaults-folder-swapped.md), and then checked nothing. The second disk had no mark, so it passed for a bare mount point. The third vaults knew that their folder was gone, and still answered that they had no more shards.

**Fix.** [Pinned folders](shards-folder-unmounted.md) need no mark. A vault whose folder is away says in every answer that it may have more, and tells its peers not to count on it.

**Cost.** If the disk is gone for good, its samples are missed only once the vault has been restarted, or after a day.

**Test.** `TestAVaultWhoseFolderOfShardsAloneIsUnmountedStoresNothing` and `TestVaultsGiveUpNoSampleWhileTheirDisksAreUnmounted`.
