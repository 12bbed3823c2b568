# A gateway's crashes left an honest operator's coverage unconfirmed

**Found by** an independent attack on the fixes to probes.

**How it showed.** With a slow model and a probe every two seconds, the only gateway was killed five times. Two checkers then had too many broken answers, and every period with those epochs is unconfirmed. Nobody is accused.

**Cause.** When its gateway went, a tap ended each stream with an error and no receipt. A bypass can do the same, so [the fix for odd endings](odd-ending-hides-bypass.md) counts those. A pause of the replicas and a tap's clean stop had the same effect.

**Fix.** Before any error, a tap gives a receipt for the text that the stream has had. It keeps each stream's latest Merkle path for that, and signs only if it must. That record is committed already, so no replica is needed. Probes judge as before, and the receipt says that the answer is not complete. Under a release schedule, every release now has a leaf in its tick's tree, and a tap that stops ends its streams at the next tick.

Excusing errors with no receipt would have brought the bypass back. So would excusing as many as the taps counted, since the operator can cut answers at will. So did [counting one crash once](one-crash-breaks-many-probes.md).

**Cost.** A tap copies a path for each piece, and holds up to a kilobyte more for each stream. Under a schedule it hashes each release, and a tick's record and receipts show how many answers had one. No format changed.

**Test.** `TestAGatewaysCrashesLeaveCoverageHolding` and `TestAStreamThatAFaultEndsHasAReceiptForItsText`, in `test/coverage`.
