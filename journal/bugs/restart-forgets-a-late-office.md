# A tap's restart forgot that the office was late

**Found by** an independent test of the standing.

**How it showed.** The office was away until the vaults were full. After the tap's restart, an epoch got a finding of training.

**Cause.** The excuse began two epochs after the tap's session had last seen a draw, and its end was only in memory.

**Fix.** A draw is late if the replicas say that two published epochs lack theirs. The excuse's end is saved, in the ledger's time. It does not begin while openings are still owed, since slow vaults can hold up draws.

**Test.** `TestALateOfficeExcusesFullVaultsThroughATapsRestart` and `TestTheExcuseOfALateOfficeEnds`.
