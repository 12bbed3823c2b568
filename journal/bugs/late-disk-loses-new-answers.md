# Vaults that started before their disk was mounted confirmed answers, and lost them

**Found by** an independent test of the operator's procedures.

**How it showed.** After a power cut of the tap and of the host of gateways and vaults, the disk came ten seconds late. Every request was confirmed on the mount point meanwhile, and 88 of 183 reveals were missed.
With old folders under the mount point, the vaults said that data was lost, and still confirmed 157 of 157 requests.

**Cause.** A vault withheld its confirmations only if it had begun on an empty folder, and only once somebody's extents showed that blocks were missing. After that power cut nobody had any.

**Fix.** Every vault starts as provisional, since it cannot tell that its folder is old. It confirms nothing until repair has begun after [the replicas' word](loss-of-every-operators-disk-unreported.md), or has met a peer that is caught up, and has tried its first batch. If that shows a loss, it goes on withholding, as an empty vault did.

**Cost.** A vault's confirmations count up to a second after its start, and a few if peers hang. Vaults that all start while no tap runs are not ready until one does. After a true loss of old copies, requests are refused until the data is audited, or somebody removes `shards/provisional`.

**Test.** `TestALossIsReportedAfterEveryDiskOfTheOperatorsIsGoneAndTheTapHasRestarted`, which sends requests from the first moment.
