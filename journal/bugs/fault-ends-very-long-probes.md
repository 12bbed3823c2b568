# One fault during probes that outlasted the gap budget left coverage unconfirmed

**Found by** a reading of [the fix for slow probes](one-fault-breaks-slow-probes.md).

**How it showed.** Checkers probed with answers that stream for 25 s, `gap_budget` was 10 s, and a tap was killed once. All their text had receipts, but two checkers counted too many as broken. Nobody is accused.

**Cause.** Probes that wait at a running tap and then fail count as broken, once such waits have covered more than `gap_budget`. After a power cut, the wait lasts until the connection is found dead.

**Fix.** A probe on a [signed connection](../probes.md) was not held, however it ends. Of the others, those that were under way at the first failure are one fault. Only probes that were sent after it can count as broken, so [a link that drops them round after round](held-probes-never-count.md) still fails.

**Cost.** Such a link is found in its second round, and not its first. It may drop one round of probes whenever it has held none for `gap_budget` and 20 intervals of `probe`.

**Test.** `TestAFaultDuringProbesThatOutlastTheGapBudgetLeavesCoverageHolding`, in `test/coverage`. It now waits for the first answers before the fault, and demands that coverage holds.
