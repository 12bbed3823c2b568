# An exchange was not saved if the callback was asynchronous, or if the program stopped at `finish_reason`

**Found by** an independent test of the system's answers.

**How it showed.** In Python, none of ten complete exchanges was saved in either case, and no call failed.

**Cause.** The callback's coroutine was dropped. And the chunk with the finish reason was released before the body's end, at which the callback ran. Go and JavaScript had that second mistake too, which an independent test of the clients then showed in Go.

**Fix.** `AsyncClient` awaits the callback, and `Client` raises if it cannot. All three packages hold back an answer's last release until the exchange has been saved.

**Cost.** The last release waits for the end of the response, which the tap writes together with it.

**Test.** `TestAnExchangeIsSavedBeforeTheProgramSeesThatItHasEnded`. The asynchronous driver of every test in `test/clients` now takes turns with both kinds of callback.
