# A server under the recipe for GPUs proved nothing at its start

**Found by** a reading of the guide.

**How it showed.** It could not show, since nothing has run on a card. A server whose answers depend on its batch would have served until a draw, unless somebody ran `engine check`.

**Cause.** The plugin's self-test plays the scheduler's part on vLLM's worker for processors, and so exists only there.

**Fix.** Where the plugin leaves the arithmetic to vLLM, its middleware answers seven requests alone, from the cache and in rising batches, through vLLM's own scheduler. Any difference stops the server.
Our first version passed vLLM's own arithmetic for processors with the test model, which `engine check` then failed, on 1 answer in 258. It was a later turn of a conversation, whose earlier answer was in the cache. So two of the requests now get a second turn, which stops that server.

**Cost.** Some seconds at each start. It has run only on processors, with vLLM 0.32. It has too few tokens to find a rare fault.

**Test.** `TestAServerOfThePluginsPortablePartStartsOnlyIfItsBatchesChangeNoBit`.
