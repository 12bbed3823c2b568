# One lagging replica made a tap say that the replicas' disks had gone back

**Found by** an independent test of the ledger.

**How it showed.** One replica was cut off from the others, and a tap from a second one. That tap's `/readyz` said that the disks went back in time, and to accept the loss. No disk had been touched.

**Cause.** Another tap had let the vaults prune an epoch. This one heard no majority call that epoch settled, and took that for a majority which said otherwise.

**Fix.** It gives that reason only if a majority, asked since it saw the permit, lacks the epoch. Otherwise it says to check that it reaches the replicas. It stops serving in both cases, as before.

**Cost.** None.

**Test.** `TestOneReplicaThatLagsIsNotTakenForDisksThatWentBack`, in `core/tap/relay`.
