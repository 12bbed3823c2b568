# A crash during a failover leaves coverage unconfirmed (open)

**Found by** the explorer.

**How it showed.** One tap was down, and its clients were sent to another. That one was killed while it answered a probe. The first link's gap stayed unexplained, and coverage unconfirmed. Nobody is accused.

**Cause.** The start of an answer does not say which tap wrote it. So the checker saw text with no receipt, from a link whose tap was not running, which is just what a bypass gives.

**Fix.** None. The break could be excused if any tap stopped at that time. But an operator could then serve around every dead link, cut all those streams at once, and restart one other tap. That is worse. The explorer allows this one case.

**Cost.** None.

**Test.** `TestACrashDuringAFailoverLeavesCoverageHolding`, in `test/coverage`, which is expected to fail.
