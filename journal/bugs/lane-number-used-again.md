# A receipt from a lost lane looked like concealment

**Found by** a review of the fix for replicas on old copies.

**How it showed.** On the fake clock, the disks of the replicas, the office, the checkers and the tap went back to before the tap's second lane. It opened another with that number, and a complaint with a true receipt from the first gave a finding of concealment. The vaults also mixed the frames of the two lanes, so new samples could not be opened, and the service stopped.

**Cause.** A receipt names its lane by number, and nothing was left that knew the number had been used. The vaults name a frame by its lane and its connection, and both lanes counted those from 1.

**Fix.** If a tap's lane did not go on after a cold start, any later lane may have a lost twin. A complaint about one gives `receipt-unproven`, which leaves coverage unconfirmed. Probes still convict: a checker that has found one receipt missing knows that its later probes are from no lost time, and counts a missing receipt in those as a bypass. A tap numbers each lane's connections from a random start.

We did not put a random tag for each lane into receipts. It would change four verifiers and catch no more, since whoever forges a receipt could give it another tag, and so pass it off as a lost lane's. A forger could already name the end of the lane that the cold start ended. Probes now convict for that too.

**What is left.** Copies from before both the first seal and the tap's first lane are the disks of a new cluster. To doubt those would be to doubt every complaint.

**Cost.** After a tap has restarted together with most replicas, as in an upgrade, no user's complaint can convict it [until it has a new key](restart-ends-conviction-by-receipt.md). The finding and the unconfirmed coverage remain. A shard's full header grows by up to three bytes. No format changes.

**Test.** `TestAReceiptFromALostLaneIsNoConcealment`, `TestProbesConvictAForgerOfReceiptsAfterAColdStart` and `TestAColdStartThatATapOutlivesExcusesNoReceipt`, in `test/replicas`.
