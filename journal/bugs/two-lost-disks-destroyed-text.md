# Two lost disks destroyed text that was confirmed while two vaults were stopped

**Found by** an independent test of the stated limits.

**How it showed.** Every reveal of the epoch was missed, and the honest operator was `not-compliant`.

**Cause.** A write was confirmed with one shard to spare.

**Fix.** Eight shards confirm a 6+3 write, and a sturdier code is used while vaults are down: see [the decision](../two-lost-disks.md).

**Cost.** See there.

**Test.** `TestAConfirmedWriteBearsTwoLostDisks`.
