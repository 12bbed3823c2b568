# One crash of a gateway can leave coverage unconfirmed for good

**Found by** an independent attack on the fixes to probes.

**How it showed.** With probes that streamed for eight seconds, one crash broke up to seven of each checker's, and two are spare. Nobody is accused.

**Cause.** [The fix for held streams](held-streams-hide-bypass.md) counts every broken probe, and one fault breaks all that are under way.

**Fix.** None yet. Counting as one the probes that break off together was tried, and undone: an independent attack then served 340 customers from another model, cut all their streams at once, and stayed compliant. That is worse. As for [repeated crashes](gateway-crashes-break-probes.md), the tap should give a receipt before its error.

**Cost.** At the default rate for epochs of an hour, three probes are hardly ever under way together.

**Test.** `TestAGatewaysCrashesLeaveCoverageHolding`, in `test/coverage`, which is expected to fail.
