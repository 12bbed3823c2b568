# Python's HTTP/2 client stayed on a tap that was cut off

**Found by** an independent test of clients and proxies.

**How it showed.** Behind HAProxy, every new request got 503 for 30 s, though the other tap was well.

**Cause.** That client can be sent away only when it is idle, and its open streams waited 30 s for a majority.

**Fix.** Once a tap behind a balancer has failed for 3 s, such a client's next request ends its open streams with their errors. GOAWAY then has it send that request elsewhere. The cost: if every tap fails for a while, a busy client of this kind loses streams that would have outlasted the outage.

**Test.** `TestPythonsClientLeavesAFailingServerThoughItHasAStreamOpen`.
