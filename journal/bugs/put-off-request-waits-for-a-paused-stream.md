# Requests that were put off waited for a paused stream

**Found by** an independent test of the fixes to closing.

**How it showed.** Node's `http2` client had paused one download when its tap failed for 6 s. Every later request on that connection got nothing, also long after the tap served again: 40 of 45.

**Cause.** A failing tap ignores a fragile client's new streams, ends its open calls, and sends GOAWAY once no stream is open. A stream whose window is shut stays open for an hour.

**Fix.** Once a request has been put off, a stream that is behind no longer holds the GOAWAY back. That stream goes on. Python's client is excepted, since it would drop the stream, and its windows of 16 MiB seldom shut.

**Test.** `TestARequestThatIsPutOffDoesNotWaitForAPausedStream`.
