# One crash of a gateway left coverage unconfirmed for good

**Found by** an independent attack on the fixes to probes.

**How it showed.** With probes that streamed for eight seconds, one crash broke up to seven of each checker's, and two are spare.

**Cause.** [The fix for held streams](held-streams-hide-bypass.md) counted every broken probe, although one fault breaks all that are under way.

**Fix.** Probes under ten seconds old that break off within a second of one that counted, and were under way then, do not count again. [Repeated crashes](gateway-crashes-break-probes.md) are still open.

**Cost.** Each spare break can now hide ten seconds of a bypass, and not just one answer.

**Test.** `TestOneFaultThatBreaksManyProbesCountsOnce`, in `internal/checker`.
