# A tap that had recovered still gave Java's clients 503

**Found by** an independent run of real clients. No release had it.

**How it showed.** The replicas were paused for 3 s. Twelve seconds after service was back, OkHttp 4.12 and Apache HttpClient 5.3 each got 503 four times in four, once for each connection in their pools.

**Cause.** A tap that begins to fail closes its idle HTTP/1.1 connections, so that their clients find another tap. A request that crosses the closing gets a reset. To mend that, the tap first wrote a 503.
Go's client drops a connection on which bytes come unasked. These two drop one only at its end, so they kept it, and read the old 503 as the answer to their next request.

**Fix.** Nothing is written on an idle connection. With no balancer it is closed [only after a second of silence](../health.md#a-request-that-crosses-the-closing), and a busier one gets a true 503.
Nor is a connection then closed straight after a response whose head did not say so.

**Test.** `TestNoRefusalWaitsOnAnIdleConnectionUntilTheServerHasRecovered`.
