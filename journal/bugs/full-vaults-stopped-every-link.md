# A fuller vault beside a stopped one, or two full ones that were switched off, stopped every link

**Found by** an independent test of the operator's storage.

**How it showed.** With racks, every request got 429, though seven vaults had ample room.

**Cause.** The quorum was that of the code for all running vaults, full or not. A dead vault that had been full counted as running for ever.

**Fix.** Requests are admitted while the vaults with room meet the sturdiest code's quorum. A vault's word that it is full lapses after two seconds.

**Cost.** The remaining vaults fill faster under the sturdier code.

**Test.** `TestVaultsWithRoomServeBesideFullAndStoppedOnes`.
