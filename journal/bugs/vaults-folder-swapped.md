# A vault did not notice that its folder had been swapped for another of its own

**Found by** an independent attack on [the fix for bare mount points](writes-on-a-bare-mount-point.md).

**How it showed.** Vaults had once started on their mount points. After a later unmount they confirmed writes there, and half of the reveals were missed. And vaults whose disks were mounted late never read them, and gave their samples up.

**Cause.** The file that names a folder's owner was the same in every folder on which that vault had ever started.

**Fix.** Each run writes a random mark into that file. A vault that finds another run's mark there confirms nothing more, and exits with an error.

**Cost.** Something must start it again, as the repeats of both cases did. The file is no longer empty, which earlier releases ignore.

**Test.** `TestAVaultWhoseFolderIsSwappedForAnEarlierRunsStoresNothingAndStops`, in `internal/operator/vault`.
