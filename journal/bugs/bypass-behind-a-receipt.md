# A bypass that paused behind a valid receipt was compliant

**Found by** an independent test of probes and receipts.

**How it showed.** A front passed on a tap's stream, or only its first token with a receipt. It paused for 25 s, and then added text from an undeclared model. It treated probes like customers, and coverage held.

**Cause.** A probe hung up once its answer had not grown for 15 s, and judged what it had. That had a valid receipt, and so counted as harmless.

**Fix.** A probe does not hang up for a stall while all that has come has a valid receipt. If it has to in the end, for lack of time or memory, the answer counts as broken.

**Cost.** If a tap's host vanishes just after a receipt, a probe waits until TCP notices, and a past period waits for it.

**Test.** `TestABypassCannotOutwaitAProbeBehindAValidReceipt`, in `test/coverage`, and `TestAResponseThatNeverEndsIsNotHarmlessForHavingAReceipt`, in `internal/checker`.
