# A draining tap failed Python's next request

**Found by** an independent test of clients.

**How it showed.** Five of five HTTP/2 connections that had carried 64 KiB got `LocalProtocolError`.

**Cause.** The ping that shows whether a download has arrived came after GOAWAY, and Python's client takes no frame then.

**Fix.** The ping goes first.

**Cost.** None.

**Test.** `TestHTTPXIsSentNothingAfterGoAway`.
