# A link that answered no probe could prove coverage for ever

**Found by** a test in which a front refuses every probe with 429, while the operator floods the tap behind it.

**How it showed.** Coverage held, although no checker got an answer any more.

**Cause.** [A refusal counted as a test](quota-refuses-probes.md) as long as the tap admitted anybody's requests, and those can be the operator's own. It also began a drain's 15 minutes again.

**Fix.** Each receipt that a checker gets lets it count at most 100 refusals, and only a receipt renews a drain.

**Cost.** A link that refuses well over 99 requests in 100 can leave coverage unconfirmed. It is then hardly tested.

**Test.** `TestAFloodedTapProvesNoCoverageWhileNoProbeIsAnswered`, in `test/coverage`, and `TestEachReceiptLetsOnlySoManyRefusalsCount`, in `internal/checker`.
