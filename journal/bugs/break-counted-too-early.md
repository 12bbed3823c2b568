# A period held although probes' answers began and broke off in it

**Found by** an independent test of the fixes to the probes.

**How it showed.** 18 probes were held for three epochs, got text with no receipt, and broke off after the next seal. The period that had the text held.

**Cause.** [An earlier fix](period-holds-while-a-probe-waits.md) counted such a break in the epoch in which the probe was sent.

**Fix.** It counts in the epoch in which the answer began.

**Cost.** None.

**Test.** `TestAnswersThatBeginAndBreakOffInAPeriodCountInIt`, in `test/coverage`.
