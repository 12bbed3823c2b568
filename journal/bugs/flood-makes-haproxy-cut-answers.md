# A flood of connections made the guide's HAProxy cut everybody's answers

**Found by** an independent reading of the guide. No release had it.

**How it showed.** With no PROXY protocol, idle connections filled a tap through HAProxy. The tap then closed HAProxy's checks too, and so looked frozen. `shutdown-sessions` cut its open answers, and 14 of 48 requests failed.

**Cause.** The checks came from the same address as the flood, so the tap could not keep a place for them.

**Fix.** The guide's `maxconn` keeps HAProxy below the tap's limit, and below its own range of ports. A flood can still keep new clients waiting at the balancer.

**Test.** `TestAFloodOfConnectionsDoesNotMakeHAProxyCutAnswers`.
