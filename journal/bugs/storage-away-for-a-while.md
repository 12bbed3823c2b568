# Storage that was away for twenty seconds under running vaults gave final misses

**Found by** an independent test of the vaults.

**How it showed.** The running vaults' folders became empty mount points, or most of each file read as zeros. 15 s after the draw the reveals were missed, and then the files came back intact.

**Cause.** A vault answered in full for a file that was missing or damaged, so the others took its shards for gone.

**Fix.** A read that misses an indexed shard has the file scanned at once. Until then, and for a minute after the file was last found to have changed, the vault says that it may have more.

**Cost.** A vault verifies the checksums of what it reads. Samples whose files are really damaged are missed a minute later. An outage that looks like a loss for longer than that is still taken for one.

**Test.** `TestStorageThatIsAwayForAWhileUnderRunningVaultsCostsNoReveal`, in `test/retention`.
