# A tap that could not serve drew most of a site's requests

**Found by** a stress test of availability, and again by running a site from its documents.

**How it showed.** One tap of four lost its route to the replicas, behind the guide's HAProxy. From 51 to 85% of all requests failed, for as long as that lasted. Adding a link did the same until its first epoch. A frozen tap kept its clients too: 124 requests failed in a minute.

**Cause.** `/health` followed only a drain, for fear of signalling. A tap that refuses at once has the fewest connections, so `leastconn` preferred it. And a TCP balancer leaves open connections alone.

**Fix.** [`/health` follows every cause of refusal, and a failing tap sends its clients away](../health.md).

**Test.** `TestHealthFailsWhileATapRefusesEveryRequest`, `TestANewLinksHealthFailsUntilItServes` and `TestAClientOfAServerThatCannotServeConnectsAgainForItsNextRequest`.
`TestUnderAScheduleAGatewaySwitchesItsTapsHealthSeldomAndEachChangeIsCounted` replaces a test that readiness does not follow the gateways at all.
