# An overloaded tap refused late, or never, and stayed down afterwards

**Found by** an independent test of overload, with a tap held to 0.15 or 0.2 of a core.

**How it showed.** Refusals took 360 ms at p99. With streams at five times its capacity, over half of the requests got neither text nor a refusal in 20 s, and a light load still failed 20 s after the end.
Under a release schedule it refused nothing, and soon answered nothing. 74 of 90 new connections waited over 3 s for their handshakes.

**Cause.** The tap's queue was unread bytes in sockets, which have no length. So it guessed from delays, let 250 requests a second pass whatever they cost, and did not guess at all under a schedule. Handshakes were slowed, and never shed.

**Fix.** [One queue](../one-queue.md), for requests that have been read, for each gateway, and for handshakes.

**Cost.** A long pause or a slow second now costs some 429s. A connection can be closed before its handshake.

**Test.** `TestWhileAnswersAreLateAFloodIsRefusedAtOnceAndOthersAreServed`, `TestUnderAScheduleAnOverloadIsRefusedUnreadAtATickAndCounted` and `TestNoHandshakeWaitsForSecondsAtATapThatIsBehind`.
