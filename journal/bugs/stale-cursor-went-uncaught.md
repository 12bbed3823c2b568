# The vaults' simulation missed a stale cursor

**Found by** the planted fault "trust a cursor from a peer's earlier start", which 400 schedules did not catch.

**Cause.** The product was right. A vault learns of a write that it missed from any one peer's inventory. So a stale cursor does harm only when its cursors for all its peers are stale at once, which no schedule aimed at.

**Fix.** Every tenth schedule ends by replacing all disks but one vault's, in turn. That vault then misses some writes. The storms before that are unchanged.

**Test.** `TestTheSimulationCatchesPlantedFaults`, which is long, catches the fault with seed 0. All forty such schedules pass on the true code.
