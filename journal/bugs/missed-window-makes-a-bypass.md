# A checker that had missed a shorter receipt window reported a bypass

**Found by** an independent test of the users' tools.

**How it showed.** A checker went on probing while it was cut off from the replicas, and an amendment shortened `receipt_window` meanwhile. Once it was back, those true receipts had expired. By the window that it knew, they could not have, [which is a bypass](probes-accept-expired-receipts.md). Two such checkers convicted an honest operator.

**Cause.** A checker fetches the amendments before it accuses anybody of an invalid receipt, but did not for an expired one.

**Fix.** It asks a majority for them, before it goes by the window.

**Cost.** One more round of calls for each expired receipt.

**Test.** `TestOutputThatAnyTapRecordedIsNoBypass`, in `internal/checker`.
