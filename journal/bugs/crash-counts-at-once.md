# An engine's crash counted against the operator at once

**Found by** an independent test of engines and fleets.

**How it showed.** If only a link's second gateway had the model, or only a name's second profile had servers, all requests got 503 during a restart of 12 seconds.

**Cause.** With no working server anywhere, the tap took its first gateway, and the gateway its first profile. Neither knew of the crash.

**Fix.** Both prefer one whose server is being restarted, which gateways tell their taps. A cheat gains nothing: it had the same excuse, for the same time, by putting that gateway or profile first.

**Cost.** None.

**Test.** `TestAProfileWhoseServerIsRestartingIsChosenOverOneThatHasNone` and `TestARequestThatNobodyCanServeGoesWhereTheEngineIsRestarting`.
