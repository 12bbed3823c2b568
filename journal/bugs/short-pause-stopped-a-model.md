# A pause of 1.5 s stopped a model for over a minute

**Found by** an independent test of real engines.

**How it showed.** After a gateway or a llama-server had paused, chats that took 0.6 s waited 70 to 85 s, and got 429.

**Cause.** A gap in the polls could hide a restart, so requests waited for a whole check, whose longest prompt has 4,224 tokens. The server's header showed that it had not restarted, but was looked at only after that wait.

**Fix.** A gap counts only if the server does not show the same start. One that left service only by timing out, and has the same start or run, comes back after one short known answer.

**Test.** `TestAPauseOfAServerThatHasNotRestartedCostsNoWholeCheck`.
