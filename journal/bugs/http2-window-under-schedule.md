# Under a release schedule, HTTP/2 streams of a prompt reader were reset

**Found by** an independent test of the clients.

**How it showed.** Node's `http2`, with its default window of 64 KiB, read 240 streams on one connection. Over 230 were reset. A hundred streams all ended, but slowly.

**Cause.** The tap acts on a window update only at the next tick, so a connection carries one window a tick. A stream that fell ten seconds behind was taken for a slow reader's.

**Fix.** Such streams now go slower. While 4 KiB of a stream wait for its connection, the schedule keeps the rest of its text. And a stream is not reset while its client takes a kilobyte a second, for up to an hour, unless memory is short. In the same trial, all 240 streams then ended, in 148 s. Acting on a window update at once would let an accomplice time the tap whenever it liked, which is the channel that the schedule closes.

**Cost.** A connection still carries one window a tick. A client that reads slowly can keep its calls open for as long as one that asks for long answers.

**Test.** `TestUnderAReleaseScheduleAPromptReaderWithASmallWindowIsNotCutOff` and `TestUnderAReleaseScheduleAReaderThatOnlyTricklesIsStillCutOff`, in `core/api`; `TestUnderAScheduleStreamsThatOverfillTheirWindowsAreSlowedAndNotCut`, in `test/link`.
