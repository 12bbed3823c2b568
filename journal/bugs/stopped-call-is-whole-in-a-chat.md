# On vLLM, a chat reported half a call as whole

**Found by** an independent test of clients.

**How it showed.** A stop string cut the arguments at `{"city": "O`, and the finish reason was `tool_calls`.

**Cause.** The earlier fix used a note that only Messages has.

**Fix.** In the other APIs such an answer ends with `length`, which is how they say that a call was cut.

**Cost.** Only newly declared profiles have it.

**Test.** `TestAChatsCallThatAStopStringCutIsNotWhole`.
