# A forged receipt passed the probes if no complaint could be made of it

**Found by** an independent attack on the fixes to probes.

**How it showed.** A bypass with a copy of a tap's key signed receipts for lane 0. The replicas could not fence that lane, so each complaint failed, and the standing was compliant.

**Cause.** The prober ignored a complaint that failed.

**Fix.** It then looks the receipt up without complaining. One that is missing, or that working replicas fail to look up for a minute leaves coverage unconfirmed. A receipt for lane 0 is a bypass.

**Cost.** None.

**Test.** `TestOutputThatAnyTapRecordedIsNoBypass`, in `internal/checker`.
