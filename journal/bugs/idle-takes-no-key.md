# The plugin's `/idle` took no key

**Found by** an independent test of the guards.

**How it showed.** One large unit from a stranger stopped all idle work.

**Cause.** vLLM guards only the paths that it knows, and the middleware answers before it.

**Fix.** The middleware applies vLLM's own check. Gateways and replayers send their engines' key to an idle worker.

**Cost.** None.

**Test.** `TestThePluginTakesIdleWorkOnlyWithTheEnginesKey` and `TestAnIdleWorkerIsGivenTheEnginesKey`.
