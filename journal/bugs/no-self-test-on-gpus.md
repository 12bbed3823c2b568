# A server under the recipe for GPUs proved nothing at its start

**Found by** a reading of the guide.

**How it showed.** It could not show, since nothing has run on a card. A server whose answers depend on its batch would have served until a draw, unless somebody ran `engine check`.

**Cause.** The plugin's self-test plays the scheduler's part on vLLM's worker for processors, and so exists only there.

**Fix.** Where the plugin leaves the arithmetic to vLLM, its middleware answers seven requests alone, from the cache and in rising batches, through vLLM's own scheduler. Any difference stops the server.

**Cost.** Some seconds at each start. It has run only on processors, with vLLM 0.32. It has about a thousand tokens for each 32 places in a batch, so it misses a fault in one token of millions.

**Test.** `TestAServerOfThePluginsPortablePartStartsOnlyIfItsBatchesChangeNoBit`.
