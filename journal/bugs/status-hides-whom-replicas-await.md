# `status` did not say whom the replicas wait for

**Found by** an independent test of an upgrade with one vault late.

**How it showed.** Every link was down, and the office saw four replicas `not-ready`, with three wrong causes.

**Cause.** Nodes answer only yes or no, and nobody asked.

**Fix.** `status` asks such a replica about each node.

**Cost.** One call for each node, while a replica is not ready.

**Test.** `TestStatusSaysWhomTheReplicasWaitFor`.
