# Closing a connection reset its last answer

**Found by** an independent test of the tap's server.

**How it showed.** With pipelining over 2 Mbit/s, 12 of 16 connections got only a part of the answer that said `Connection: close`. A client that uploaded a refused body for over 10 s got a broken connection, and not its 413.

**Cause.** The tap closed the socket as soon as its kernel had the last byte, so the client's next bytes caused a reset. A refused body had one deadline, however well it came.

**Fix.** [Every connection closes in stages](../closing.md). A refused body gets as much time as any other.

**Test.** `TestBytesThatCrossAClosingDoNotResetItsAnswer`, `TestARefusedBodyIsDiscardedForAsLongAsItComesWell`.
