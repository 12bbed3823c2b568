# A vLLM that was stopping gave good requests 400

**Found by** an independent test of the clients.

**How it showed.** While vLLM stopped after SIGTERM, plain requests were told to check their tools and schemas, with a status that no library retries.

**Cause.** Every 500 that was not on a list of failures was passed on as a rejection.

**Fix.** A 500 in unknown words is blamed on the request only if the server then gives the known answers. Otherwise the client gets 429.

**Cost.** A request that vLLM really rejects in that way waits for a check, which concurrent ones share.

**Test.** `TestAFailureIsTheOperatorsOnlyIfClientsCannotExplainIt`.
