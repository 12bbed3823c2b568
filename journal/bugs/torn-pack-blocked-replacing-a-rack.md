# One unconfirmed write at a rack's loss blocked the replacing of its vaults

**Found by** an independent test of the operator's storage.

**How it showed.** All six survivors were not ready for the whole hold, and `propose` refused to move a lost vault.

**Cause.** Three shards and three absent vaults might have made five, and no tap can dismiss a shared segment.

**Fix.** One that cannot have had a quorum is only doubted. It counts again once a confirmed recipe names it.

**Cost.** None.

**Test.** `TestAPackThatNeverHadAQuorumDoesNotWaitForALostRack`.
