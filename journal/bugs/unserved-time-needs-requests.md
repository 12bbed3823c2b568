# A link's time without a gateway counted only if requests came

**Found by** an independent test of the standing.

**How it showed.** With every gateway stopped for 25 s, and only probes arriving, the standing said 9 s. There was no finding, though the budget was 15 s.

**Cause.** The tap added 250 ms for each heartbeat in which it had refused a request. A balancer that follows `/health` sends none.

**Fix.** It [goes by the gateways' state](../lost-time.md). A link with no engine, or with too few vaults, counts too.

**Test.** `TestTimeWithoutAGatewayCountsThoughNoRequestComes`.
