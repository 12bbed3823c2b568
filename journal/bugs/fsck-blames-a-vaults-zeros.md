# `fsck` called a sound vault damaged after a power cut

**Found by** an independent test of the vaults, which cut the power in the middle of syncs.

**How it showed.** A vault was killed, started again, and lost power a moment later. `fsck` then said of one file that "its index is damaged, and it has no shard at byte 332297". No shard was lost.

**Cause.** A killed vault's file keeps the zeros that were written ahead of its shards. The next run saved that file's index without a sync, and the cut tore it. `fsck` takes a torn index beside a gap for damage to both. A file that was finished properly could get its zeros back in the same way, since its truncation was not synced either.

**Fix.** The index of a file with a gap is replaced atomically, and a truncated file is synced before its index is written. Neither is on a request's path. Excusing a gap at the file's end would have been shorter, but would have hidden real damage there.

**Test.** `TestNoPowerCutLeavesATornIndexBesideZeros` failed before the fix.
