# A server whose machine vanished held the next second's requests for a minute

**Found by** an independent test of the shared connection, on two real vLLMs. No release had it.

**How it showed.** The packets to one server were dropped, and twelve requests came. Six waited for 60 s, and then got 429. Without a shared connection, all were served within 5.2 s.

**Cause.** A request on a connection of its own finds that the machine is gone before it is sent, and goes to another server. One on a shared connection counted as sent.
So it waited for `--engine-timeout`, and was then a suspect, which is not resumed on the last server. Only requests that came after a second of silence were spared.

**Fix.** A request that has no response yet, on a connection that has been silent for 6 s, is cancelled there and takes a connection of its own. All twelve are served within 11.2 s.

**Cost.** A timer for each request. A server that stands still for 6 s gets those requests twice, and the first cancelled.

**Test.** `TestARequestLeavesASharedConnectionThatNeverAnswersIt`.
