# A drain cut a Python client that was never idle

**Found by** the tests of [an earlier fix](httpx-loses-streams-in-a-drain.md).

**How it showed.** It stayed on a stopping tap for the whole drain, and then lost its streams.

**Cause.** It can be sent away only while it has no stream.

**Fix.** In the second half of a drain, the tap ignores its new streams. Once the old ones have ended, GOAWAY rules the new ones out, and the library sends them again elsewhere. Some pings come first, so that each of its threads gets a turn to read. We had rejected this for the stall, but by then the only other outcome is a cut.

**Cost.** Those requests wait for its longest answer, and can time out. Any beyond its 100 streams fail in the library.

**Test.** `TestHTTPXLeavesADrainingServerThoughItIsNeverIdle`.
