# Behind nginx, a restarted tap refused its first requests

**Found by** restarting taps behind the real nginx.

**How it showed.** 12 of 21,761 requests got 503, in the second after a tap had started.

**Cause.** A tap listens before it has a lane and a gateway. nginx has no health checks, and sends requests as soon as the port is open.

**Fix.** [Requests wait while the tap starts](../balancers.md#a-tap-that-is-starting), for up to 5 s.

**Test.** `TestARequestWaitsAMomentForABackendThatIsStarting`, and `TestBothTapsRestartAndNoRequestFailsAndTheLoadEvensOut`.
