# The vaults' simulation failed on seed 1000259, by its own fault

**Found by** a long run of `TestSimulationWithHedgedWrites`.

**How it showed.** `block 20 is not whole: the vaults have shards [6 7 0 1 2 3] of 9`.

**Cause.** The schedule's reckless operator had left that block five shards, and the vaults rightly called it lost. The simulated network held back a sixth for 44 s, and delivered it at 79.4 s.
The check came at 79.8 s, and repair tries again every 2 s. We logged the delivery to confirm that.

**Fix.** The simulation delivers what is still on its way before it gives repair its time. That time, the checks and the faults of every seed are unchanged.

**Cost.** None.

**Test.** `go test ./internal/operator/vault -run TestSimulationWithHedgedWrites -seed 1000259`.
