# `engine check` tried neither the prefix cache nor adapters

**Found by** an independent test of engines and fleets.

**How it showed.** A vLLM whose prefix cache changed its answers passed 964 of 964 requests, with no token from the cache. Two servers with different adapters under one name passed too.

**Cause.** The check's requests had no key, so each got a cache of its own, and none continued an answer. It also asked for a made-up name, which meant the first model.

**Fix.** All requests share one cache, and some are conversations of four to six turns, up to three quarters of the context. Each replay starts from an empty cache, and the count of cached tokens is printed. Every model that the replay engine lists is checked, unless `--model` names one.

**Cost.** A check takes longer, and the models share its requests.

**Test.** `TestASoakFindsAServerThatDiffersOnlyAfterACachedPrefix` and `TestEngineCheckFailsServersWhoseAdaptersDiffer`.
