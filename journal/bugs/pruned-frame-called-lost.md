# Starved vaults called a pruned frame lost

**Found by** the test of upgrades, on crowded cores.

**How it showed.** Vaults logged `confirmed data is lost`, 18 s after their start, though nothing was.

**Cause.** A restarted tap's last frame counted as lost once it had been gone for five seconds. That supposed that the vault and the tap hear of a settled epoch so soon. The starved run itself was not repeated.

**Fix.** As for any other block, the vault and each peer that answers must have read the settled seals, and no peer a later one.

**Cost.** None.

**Test.** `TestAFrameThatMayHaveBeenPrunedIsNotCalledLost`. An independent test saw the same in a storm, before this fix. `TestNothingIsCalledLostWhileARestartedTapGetsNoSeal` repeats that on a whole cluster.
