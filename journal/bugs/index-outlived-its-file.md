# A vault kept the index of a file that was gone

**Found by** the soak.

**How it showed.** `fsck` called the vault damaged for good.

**Cause.** A start listed only files of shards, so nothing pruned such an index. Repair was not affected, since it starts over at each start.

**Fix.** A start counts it as a loss, and removes it.

**Cost.** None.

**Test.** `TestAnIndexWhoseFileIsGoneIsALossAndDoesNotStay`.
