# An engine that died during a long check got no time to restart

**Found by** a review, after a report of 503s from a hung engine. With the default flags, a stopped llama-server gave only 429s.

**How it showed.** On the fake clock, a server died at the end of a check that had waited in its queue for longer than `--engine-restart-time`. Requests got 503 at once, which counts against the operator. Clients can cause both the wait and the crash.

**Cause.** The time ran from the end of the last poll that had succeeded, so the check's whole length counted as time down.

**Fix.** It runs from the end of the first poll that fails.

**Cost.** A server that is really down is excused for one poll longer, usually 0.2 to 5 s.

**Test.** `TestAServerThatDiesDuringALongCheckGetsItsWholeRestartTime`, in `internal/engine`.
