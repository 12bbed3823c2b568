# A site that began with three vaults was judged by that ring for ever

**Found by** an independent test of the operator's storage.

**How it showed.** With one of nine vaults down, a restarted one never became ready.

**Cause.** A vault had to hear enough peers for every ring that there ever was.

**Fix.** A ring stops counting once no draw can need an exchange from before the epoch after its amendment. Gateways end their segments at any change of ring.

**Cost.** None.

**Test.** `TestASmallFirstRingCountsOnlyUntilItIsOutlived`.
