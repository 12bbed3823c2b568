# One false probe kept a later crash unexplained, and nothing named the checker

**Found by** an independent test of gaps and bypasses.

**How it showed.** A checker's own host answered one of its probes. Ten seconds later the honest tap crashed, and its gap stayed unexplained for good.

**Cause.** Any probe from the lane's whole life counted against the gap after it. On a live link a lone probe showed nowhere.

**Fix.** Only a probe from the gap itself keeps it unexplained. A lone probe leaves its own period unconfirmed, and the reason names the checker.

**Cost.** One lying checker can now leave coverage unconfirmed with no gap, at the price of being named.

**Test.** `TestOnlyAProbeFromTheGapItselfKeepsItUnexplained`, in `internal/replica/rules`; `TestOutputWithoutAReceiptKeepsItsPeriodFromHolding`, in `standing`.
