# Excused probes counted as receipts, and honest ones were not excused

**Found by** an independent test of the four claims.

**How it showed.** A link that no probe reached showed 21 receipts of 21. Yet a drain behind a proxy left coverage unconfirmed, and so did idle work on a link at its rate.

**Cause.** A report had no count for excuses. Only a refused connection counted as a drain, and the refused share was of all exchanges, seeds included.

**Fix.** Reports and the standing count `excused` probes apart, and a period needs a true receipt. Any probe with no output is excused by a signed drain. The share is of clients' requests.

A cheat gains no time, since the drain's limits are as before, and output still accuses it.

**Cost.** A report with excuses has a new form. A period that lies wholly within a drain is unconfirmed.

**Test.** `TestAnExcusedProbeIsNoReceipt`, `TestADrainBehindAProxyFailsNoProbeAndEarnsNoReceipt` and `TestSeedsDoNotLowerTheShareThatATapRefuses`.

This fix [left links at their quota unconfirmed](quota-crowds-probes-out.md) at first.
