# One key took a link's whole quota or rate, and a burst of long streams closed the link

**Found by** an independent test of overload.

**How it showed.** Beside a key that sent 1,000 requests a second, a customer with two a second lost over three quarters of them, after three tries each.
After one key had started 250 long streams, that customer got 429 for 75 s, and its open streams took 16 s in place of 10.

**Cause.** The quota and `--max-rate` were first come, first served. The quota counted only bytes that had flowed, and admitted nobody while it held frames back.

**Fix.** Both keep a part for [modest clients](../one-queue.md#fairness). The quota also counts [what the open answers will add](../one-queue.md#what-was-admitted-is-finished). The customer now loses nothing, and 116 of the 250 streams are refused.

**Cost.** While a link's bytes flow faster than its quota, and its open answers have high limits, its heaviest clients are refused before the bucket is half full.

**Test.** `TestAFloodLeavesAModestClientItsPartOfTheQuotaAndOfTheRate`, `TestABurstOfLongStreamsIsRefusedBeforeItFillsTheQuotaAndOneOfShortStreamsIsNot` and `TestAFullQuotaStillAdmitsAFewRequestsOfModestClients`.
