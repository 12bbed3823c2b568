# An accord with more samples than its machines can open stops the service

**Found by** an independent test of the known limits.

**How it showed.** With 3,000 samples in epochs of 2 s on four cores, three quarters of the requests were refused. Late seals made epochs longer, which drew more samples. Every verdict was right.

**Cause.** Replicas stop service once an epoch's openings are later than its deadline and `overdue` together, so that slowness never buys unaudited traffic.

**Fix.** None: this is open. We removed [the taps' own reason to stop](slow-audit-stops-taps.md), and the replicas' rule then stopped service as much. Dropping that rule would let an operator serve on while it trickles its openings. Refusing such an accord needs the machines' speed, which it does not state.

**Cost.** None.

**Test.** `TestLinksServeWhileAnOverloadedAuditMoves`, which is expected to fail.
