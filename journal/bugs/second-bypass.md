# After one finding of a bypass, a later bypass of the same lane was compliant

**Found by** an independent test of gaps and bypasses.

**How it showed.** A live tap was bypassed once. In a later period it was killed, and all three checkers got answers with no receipt. That period was compliant.

**Cause.** A lane gets one finding of a bypass, and probe reports left out whatever failed during a gap.

**Fix.** Reports count every probe that got output with no receipt, epoch by epoch. If two checkers count one on a link that has an earlier finding, the period is violated.

**Cost.** The second form of the probe report.

**Test.** `TestOutputWithoutAReceiptKeepsItsPeriodFromHolding`, in `standing`.
