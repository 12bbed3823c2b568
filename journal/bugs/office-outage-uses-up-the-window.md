# An office's outage used up the receipt window

**Found by** an independent test of the clients.

**How it showed.** The only office was down for 0.6 of a window. A client that saved every half window found its receipt expired, with no proof.

**Cause.** The window was counted in sealed epochs, which go on without an office. Only an office makes proofs.

**Fix.** We first thought that the replicas needed a signal on which they all agree, such as late draws. But with hourly epochs an office can be down for most of a window and miss no draw. And agreement is needed only on what *may* be pruned, which is unchanged. Each replica now notes for how much of each epoch it heard an office, and prunes once that adds up to the window. One that alone is cut off goes by the draws that others pass on.

**Cost.** Records stay for as much longer as the office or that replica was down, rounded up to an epoch, and for one more window after an upgrade. The operator gains nothing, since nothing expires sooner.

**Test.** `TestAnOfficesOutageDoesNotUseUpTheReceiptWindow`, `TestAReplicaThatAloneIsCutOffFromTheOfficeStillPrunes`.
