# A stopping tap cut a slow download, and httpx under another name

**Found by** an independent test of streams.

**How it showed.** Go's client lost the last megabyte of 4 MB at 2 Mbit/s. Pydantic AI's only stream failed as the drain began.

**Cause.** An answer counted as delivered once its last frame was queued. And httpx, which drops its streams at a GOAWAY, was known only by its User-Agent.

**Fix.** After a large answer, a stopping tap sends a ping, and stays until that is answered or the client stops making room. The kernel's queue would not show what a balancer still holds. httpx is also known by its SETTINGS.

**Cost.** An idle client that answers no pings adds up to 30 s to a drain.

**Test.** `TestADrainWaitsUntilALargeAnswerHasArrived` and `TestHTTPXIsKnownByItsSettings`.
