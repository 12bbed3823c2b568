# Still open: with every vault's and gateway's disk gone and the tap restarted, `status` does not know of the loss

**Found by** the work on [unreported losses](vault-loss-unreported.md), of which it is what remains.

**How it showed.** All vaults and the gateway are wiped, and the tap restarts. `status` says that the data can bear three more losses. The loss shows only when it is drawn.

**Cause.** The extents were in the tap's memory, and on those disks. Only the ledger still knows that the lane had output, and the operator's nodes learn its records only in a draw.

**Fix.** None yet. We moved the extents to the gateways' disks as well, which covers vaults that start unmounted after a power cut. Saving them on the tap's disk would put the operator's bytes where inspectors read.
Treating every unknown lane as suspect would keep sound vaults unready for an epoch after a tap's crash loop. What is left is for a restarted tap to fetch the last heads of its earlier lanes.

**Cost.** None.

**Test.** `TestALossIsReportedAfterEveryDiskOfTheOperatorsIsGoneAndTheTapHasRestarted`, in `test/retention`, which is expected to fail.
