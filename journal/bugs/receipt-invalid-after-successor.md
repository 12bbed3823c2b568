# True receipts read `invalid` after a successor accord (open after a second loss)

**Found by** an independent test of the known limits.

**How it showed.** After a declared loss, 20 of 20 receipts that had read `sealed` were given the word for a forgery.

**Cause.** Verifiers knew nothing of the accord that had ended.

**Fix.** The console names its accord's predecessor. A receipt that a tap signed under that one is `unproven`, with the advice to check its saved proof under the old accord. Go and JavaScript have an error of their own for it. The console's word can only change why a check fails.
A second test found that a successor lacks the keys that were replaced before the loss. So a receipt is also `unproven` if its hash of the text has the predecessor's identity, whoever signed it.

**What is left.** A loss names only the accord that it ends. Nothing in a third accord names the first, so a receipt of that one cannot be told from one under an accord that a forger made up. It can be checked offline, with its own accord's identity or file.

**Cost.** `/api/v1/accord` has a new member, `predecessor`. Anybody can make a line that is `unproven` instead of `invalid`. Both exit with 1.

**Test.** `TestAReceiptOfAnAccordThatHasEndedIsNotCalledAForgery` and `TestAnEndedAccordsReceiptIsNotCalledAForgeryAlthoughItsKeyHadBeenReplaced`. `TestAReceiptFromTwoAccordsBackIsNotCalledAForgery` is expected to fail.
