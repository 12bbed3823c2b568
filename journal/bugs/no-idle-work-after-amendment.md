# Gateways did no idle work after an amendment declared a capacity

**Found by** a reading of the journal, and then an independent test.

**How it showed.** In a cluster of `tapseal up`, every later epoch was wholly unexplained, and nothing said why.

**Cause.** The imitated accelerators were made once, at the start. A real gateway with no worker warned only then, too.

**Fix.** They appear when the accord first declares them. A gateway with no worker logs that while seeds come, and counts it in `gateway_idle_workers_failing`.

**Cost.** None.

**Test.** `TestGatewaysBeginIdleWorkWhenAnAmendmentDeclaresACapacity`, in `test/cheats`.
