# A replica whose disk had been away overwrote it when it came back

**Found by** an independent test of the operator's procedures.

**How it showed.** Three running replicas' disks were unmounted for five seconds, or mounted five seconds after their start. Each disk's snapshot was then replaced by an empty one, and the history was lost for good.

**Cause.** The lanes began afresh on the mount point, and wrote their next snapshot by path.

**Fix.** [Its folders are pinned](shards-folder-unmounted.md), so it writes nothing while the path leads elsewhere. If it finds other lanes there, it exits, to be started on them.

**Cost.** Something must start it again. It then [refuses to run on a bare mount point](records-left-under-a-mount.md).

**Test.** `TestReplicasWhoseFoldersAreSwappedConfirmNothing`.
