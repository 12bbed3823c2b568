# A bypass with a copy of a tap's key went unseen if its receipts named a forgotten record

**Found by** an independent test of the clients.

**How it showed.** A proxy made up answers, and signed each receipt with the lane and index of a record whose window had passed. The standing was compliant.

**Cause.** The prober looked up every receipt, but ignored the result. Replicas compare nothing for an expired record.

**Fix.** No record of a probe that was just sent can have expired, so that is a bypass. A receipt that is missing also counts in the checker's report, since a lane gets only one finding.

**Cost.** None.

**Test.** `TestOutputThatAnyTapRecordedIsNoBypass`, in `internal/checker`.
