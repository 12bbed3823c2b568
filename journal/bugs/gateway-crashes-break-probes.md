# A gateway's crashes can leave an honest operator's coverage unconfirmed

**Found by** an independent attack on the fixes to probes.

**How it showed.** With a slow model and a probe every two seconds, the only gateway was killed five times. Two checkers then had too many broken answers, and every period with those epochs is unconfirmed. Nobody is accused.

**Cause.** When its gateway goes, a tap ends each stream with an error and no receipt. A bypass can do the same, so [the fix for odd endings](odd-ending-hides-bypass.md) counts those.

**Fix.** None yet. Excusing every such error would bring the bypass back, which is worse. So would excusing as many as the taps counted, since the operator can cut answers at will. So did [counting one crash once](one-crash-breaks-many-probes.md). The tap should give a receipt for the text so far before its error.

**Cost.** At the default rate for epochs of an hour, a crash meets a probe of a third of a second about once in 400 times.

**Test.** `TestAGatewaysCrashesLeaveCoverageHolding`, in `test/coverage`, which is expected to fail.
