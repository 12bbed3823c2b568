# A sound request got 400 because a server or a connection had failed

**Found by** independent tests of clients and of real engines.

**How it showed.** Requests got `rejected_by_engine`, which no library retries, when a proxy's worker died, when a server was restarted while its old process kept their connections, and when vLLM's queue was full (41 of 320).

**Cause.** Any failure was the request's if some server at that address then gave the known answers.

**Fix.** A request is called bad only if the engine itself complained of it, and stayed in service. Anything else is 429, and an answer that had begun moves once. The 503 of a full queue is read as overload, with no check.

**Cost.** A request that always breaks its stream, or a worker behind a router, is now retried by its client's library. One that had not begun is not moved, since its client's key would be billed twice. A proxy's own 503 still has the server checked.

**Test.** `TestEveryResponseEndsAsAnAnswerOrAClearError`, `TestAnAnswerWhoseConnectionBreaksGoesOnOnceThoughItsServerIsWell` and `TestARequestIsNotCalledBadOnTheWordOfAServerThatHasBeenReplaced`.
