# True receipts read `invalid` after a successor accord

**Found by** an independent test of the known limits.

**How it showed.** After a declared loss, 20 of 20 receipts that had read `sealed` were given the word for a forgery.

**Cause.** Verifiers knew nothing of the accord that had ended.

**Fix.** The console names its accord's predecessor. A receipt that a tap signed under that one is `unproven`, with the advice to check its saved proof under the old accord. Go and JavaScript have an error of their own for it. The console's word can only change why a check fails. A receipt from two accords back, or one with no saved accord whose tap's key was replaced before the loss, cannot be told from a forgery by the console's accord, and needs its own accord's file.

**Cost.** `/api/v1/accord` has a new member, `predecessor`.

**Test.** `TestAReceiptOfAnAccordThatHasEndedIsNotCalledAForgery`.
