# A pause of a model's only server failed a request with over 16 choices

**Found by** an independent test of clients.

**How it showed.** After a pause of 8 s, 16 of 32 choices came, and then `unavailable`.

**Cause.** The server left service during the pause. The later choices took that for its death, used the request's one move, and were then barred from it.

**Fix.** A request with nowhere to move waits for its own server, and stays there. We first meant to demand the same `Tapseal-Start`, but a choice that has killed its server ends the request anyway.

**Cost.** Such choices wait up to `--engine-timeout`.

**Test.** `TestAPauseOfTheOnlyServerCostsLaterChoicesOnlyTime`.
