# One download took all of an HTTP/2 connection's window

**Found by** an independent test of the tap's server.

**How it showed.** With a window of 64 KiB, a chat beside a download stood still for up to 78 s, and the tap reset its own responses.

**Cause.** Waiting streams kept their order, and the first took whatever window came.

**Fix.** A stream that was served goes behind those that were not. A response with no call waits as long as a call beside it would. The chat's longest gap is now 0.8 s.

**Test.** `TestStreamsTakeTurnsAtTheConnectionsWindow`.
