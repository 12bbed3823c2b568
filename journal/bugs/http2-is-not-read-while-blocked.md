# An HTTP/2 connection was not read while a write waited

**Found by** an independent test of the tap's server.

**How it showed.** `AsyncOpenAI` hung for good when a large upload met a large answer. Beside a slow download, uploads got 408. A client that paused for 10 s could lose the end of its answer.

**Cause.** A connection with a backlog was neither written nor read. And a stream gave up its place when its last frame was queued, so a backlog that held only such frames was given 10 s.

**Fix.** It is read until the client has caused 32 KiB of frames that it does not take. A stream closes when the kernel has its last frame, as in HTTP/1.1.

**Test.** `TestAConnectionIsReadWhileItCannotBeWrittenAndKeepsItsLastAnswers`.
