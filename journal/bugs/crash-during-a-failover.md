# A crash during a failover left coverage unconfirmed

**Its fix was replaced, in whole or in part, by [signed connections](../probes.md).**

**Found by** the explorer.

**How it showed.** One tap was down, and its clients were sent to another. That one was killed while it answered a probe. The first link's gap stayed unexplained, and coverage unconfirmed. Nobody is accused.

**Cause.** The start of an answer does not say which tap wrote it. So the checker saw text with no receipt, from a link whose tap was not running, which is just what a bypass gives.

**Fix.** If a request's `Host` is another tap's link, its stream gets a receipt with every release. A crash then leaves no text without one. Checkers excuse nothing more than before, so a bypass gains nothing. A signed head that named the tap would not do, since a bypass could fetch one and add its own text.

**Cost.** During a failover such streams are about three times as large. A proxy that rewrites `Host` must add `Tapseal-Receipts: every-release` itself. The explorer no longer excuses this case.

**Test.** `TestACrashDuringAFailoverLeavesCoverageHolding`, in `test/coverage`, and `TestAStreamIsUnsignedUnlessItsClientCanVerifyTheConnection`, in `core/api`.
