# `status` named an idle worker that was back, and never a frozen one

**Found by** a test that failed now and then, and an independent test of the claims.

**How it showed.** A worker came back while a gateway got no seeds, and that gateway stayed `no-idle-work`. A worker that was frozen for 25 s was never named.

**Cause.** Only a finished unit changed a worker's state, and each unit in progress had a state of its own. A frozen worker's units end like a busy one's.

**Fix.** A worker that finishes no unit for two seconds is checked. Its server must answer a `GET`, with any status, and one that was failing gets a tiny trial unit. A hung accelerator behind a server that answers still looks busy.

**Cost.** One small request every two seconds to each worker that gives no results. The gauge now counts servers, and not units in progress.

**Test.** `TestAWorkerThatIsBackStopsFailingThoughNoSeedComes` and `TestAFrozenWorkerFailsAndABusyOneDoesNot`, in `internal/operator/gateway`.
