# A dead vault that had been replaced kept lost samples from being given up

**Found by** an independent test of the [new rule for misses](deadline-runs-without-vaults.md), before any release.

**How it showed.** A vault died and was replaced by amendment. Later four disks were lost. Nothing was given up, and service would have stayed stopped for a day.

**Cause.** Every silent vault was assumed to have a shard, and a retired one is asked until the epoch is settled.

**Fix.** A silent vault counts only for a shard whose home it is, or once was. That also helps rings of more than nine. If no shard of a block is left, nothing says where it lay, and every silent vault still counts.

**Cost.** None.

**Test.** `TestADeadVaultThatWasReplacedDoesNotHoldUpALaterMiss`.
