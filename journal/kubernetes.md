# The chart on a real cluster

**The problem.** The chart's tests ran its pods as processes, and so knew nothing of Services or evictions. On a real cluster [a rack could not be drained](bugs/rack-cannot-be-drained.md), and [a draining tap's link was dark](bugs/chart-darkens-a-link.md).

## Draining a rack

We want "any vaults of one rack, and then no other". A disruption budget can only count. These were weighed on paper, and the last was built.

| Option | What goes wrong |
|---|---|
| A budget for each rack | Each rack's is independent, so two racks can go |
| That, and one more over all vaults | Kubernetes evicts no pod that has two budgets |
| One budget as large as the largest rack | With racks of six, three vaults can go from each of two racks, which is six shards of a stripe |
| An admission policy that reads the other pods | It needs rights over the whole cluster, and two drains at once can both pass it |
| Leave it to the vaults' readiness | That lags by seconds, and a drain evicts all at once |
| **A budget of three, and `drainRack` for a larger rack** | Chosen. Any three vaults can be spared. Naming a rack takes it out of the budget, and sets that to none for the others |

Helm refuses to name a rack while a vault of another is not ready. That check is made once, so it does not see a vault that fails between it and the drain.

The chart cannot read amendments, which are signed bytes. So in an amended accord it believes `vaultClasses`.

## The test

It runs four kubelets in namespaces of one machine, with no cgroups. Gateways and replayers need the stand-in model, so their parties run the lab's program in place of `tapseald`.

The first version kept images and volumes on the machine's disk. Both taps then lost their majority for a moment, while that disk was stalled 80% of the time and a pod's removal hung. Other work shared the disk, and unmounting a container's files syncs all of it; we did not tell those two causes apart. Real machines do not share a disk, so these now use memory.

With the earlier chart, and its taps' public addresses edited, neither rack could be drained, the link refused connections 4 s into a drain, and so did that of a tap with no gateway. 11 of 5,364 requests behind HAProxy failed too, as the tap's link went dark.

The step with no gateway first waited only until the tap was not ready, and got an answer where it wanted a 503. A gateway was still draining, and a link's last one goes on answering. So it now also waits until the gateways are gone.

At 9cf8969f all six steps passed in one run, of 552 s on three cores. None of its 4,076 answers failed.
