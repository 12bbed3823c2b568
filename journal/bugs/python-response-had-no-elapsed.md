# A checked response's `elapsed` raised

**Found by** an independent test of receipts.

**How it showed.** `RuntimeError`, after a true answer.

**Cause.** The package makes a new response, which nobody timed.

**Fix.** The time is copied when the body closes.

**Cost.** None.

**Test.** `python/tests/test_elapsed.py`.
