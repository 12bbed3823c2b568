# A gateway said that it was ready before it had checked a slow engine

**Found by** a run of the engines' tests on a starved machine.

**How it showed.** A gateway's first check of its server took 38 s. After 20 s its `/readyz` said `ready`, and it refused every request for that model. A rolling upgrade would then stop the link's other gateway, and a test that begins when its cluster is ready would fail.

**Cause.** A gateway waits at most 20 s for that check, so that one slow server does not keep its other models out of service. Its readiness took no notice of a check that was still running.

**Fix.** It still serves after 20 s. But it is not ready until each of its models has a server in service, or all their first checks have ended. A server that is down or wrong ends its check, so it holds up no upgrade.

**Cost.** A rolling upgrade takes as long as the checks do. A server that hangs holds it up for `--engine-timeout`.

**Test.** `TestARouterIsStartingUntilTheFirstCheckOfASlowServerEnds`, in `internal/engine`, and `TestARestartedGatewayIsNotReadyWhileItChecksASlowEngine`, in `test/engines`.
