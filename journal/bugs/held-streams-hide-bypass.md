# A bypass that held its streams open was compliant

**Its fix was replaced, in whole or in part, by [signed connections](../probes.md).**

**Found by** an independent attack on the fixes to probes.

**How it showed.** A server answered 59 probes with whole streams whose lines ended in CR. It closed the connections once the tap was back. Each checker reported one broken answer, which is allowed.

**Cause.** Too much passed for the start of a tap's answer. Breaks that overlapped counted as one, though the operator chooses when they end. And the prober asked whether a tap ran when the probe ended, and not when its text came.

**Fix.** CR ends a line, a receipt's header counts for nothing on a stream, and a broken answer must have the tap's form to its last byte. Every broken probe counts. One whose first bytes came in a gap is odd, and a restart excuses only probes that were under ten seconds old.

**Cost.** A fault that breaks several slow probes at once uses up more of the allowance.

**Test.** `TestNoOutputWithoutAReceiptIsDarkHoweverItIsFramed`, in `internal/checker`; `TestABypassCannotHideInTheFormOfItsAnswers`, in `test/coverage`.
