# One crash of a gateway left coverage unconfirmed for good

**Found by** an independent attack on the fixes to probes.

**How it showed.** With probes that streamed for eight seconds, one crash broke up to seven of each checker's, and two are spare. Nobody is accused.

**Cause.** [The fix for held streams](held-streams-hide-bypass.md) counts every broken probe, and one fault breaks all that are under way.

**Fix.** The tap [gives a receipt before its error](gateway-crashes-break-probes.md), so a gateway's crash breaks no probe. Counting as one the probes that break off together was tried first, and undone: an independent attack then served 340 customers from another model, cut all their streams at once, and stayed compliant.

**Cost.** None beyond that fix's.

**Test.** `TestAGatewaysCrashesLeaveCoverageHolding`, in `test/coverage`.
