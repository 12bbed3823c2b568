# One fault during probes that outlast the gap budget can leave coverage unconfirmed (open)

**Found by** a reading of [the fix for slow probes](one-fault-breaks-slow-probes.md).

**How it showed.** Checkers probed with answers that stream for 25 s, `gap_budget` was 10 s, and a tap was killed once. All their text had receipts, but two checkers counted too many as broken. Nobody is accused.

**Cause.** Probes that wait at a running tap and then fail count as broken, once such waits have covered more than `gap_budget`. After a power cut, the wait lasts until the connection is found dead.

**Fix.** None is safe. Without that rule, [a link kept three streamed probes in four from ever ending](held-probes-never-count.md), and coverage held. Excusing only those that a fault ends does not help, since the operator can restart its tap or its gateway at will. Nor does excusing those whose text has receipts, since it can pass on a token now and then. The checkers get the same bytes either way, and in both cases have not seen how those answers would have ended.

**Cost.** It takes three such probes within 1,000, of each of two checkers. Keep the probes' answers shorter than `gap_budget`, which is at least 30 s by default.

**Test.** `TestAFaultDuringProbesThatOutlastTheGapBudgetLeavesCoverageHolding`, in `test/coverage`, which is expected to fail.
