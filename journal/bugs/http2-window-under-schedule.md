# Under a release schedule, HTTP/2 streams of a prompt reader are reset (open)

**Found by** an independent test of the clients.

**How it showed.** Node's `http2`, with its default window of 64 KiB, read 240 streams on one connection. Over 230 were reset. A hundred streams all ended, but slowly.

**Cause.** The tap acts on a window update only at the next tick, so a connection carries one window a tick. A stream that falls ten seconds behind is taken for a slow reader's.

**Fix.** Not made. Acting at once would let an accomplice time the tap whenever it liked, which is the channel that the schedule closes. Not counting the wait only delays the cut, as the backlog grows. Offering fewer streams on a connection would do for one pace, and remains to be tried.

**Cost.** None yet.

**Test.** `TestUnderAReleaseScheduleAPromptReaderWithASmallWindowIsNotCutOff`, which is expected to fail.
