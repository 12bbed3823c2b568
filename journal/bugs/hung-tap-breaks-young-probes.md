# A tap that hung during streamed probes left coverage unconfirmed

**Its fix was replaced, in whole or in part, by [signed connections](../probes.md).**

**Found by** a reading of [the fix for long probes](tap-crash-breaks-long-probes.md).

**How it showed.** A tap was paused for 21 s, well within `gap_budget`, while each checker had a few young streams open. Two checkers then had too many broken answers, whether it was woken or restarted. Nobody is accused.

**Cause.** A tap that hangs, or loses power, closes no connection. The probes hung up after 15 s, and were by then too old to be excused.

**Fix.** If the replicas say that the tap has stopped by the time that a probe is ten seconds old, the probe does not hang up on the start of an answer. A tap that wakes then gives its receipt. If the connection breaks instead, and no byte came after those ten seconds, the probe is excused. A bypass could have sent the same bytes and hung up in time, so it gains nothing.

Excusing the probes that had hung up would not be safe. A bypass could then fall silent for 20 s, and finish its answers unseen.

**Cost.** After a power cut, such a probe waits until TCP notices, for up to 150 s, and a past period waits for it.

**Test.** `TestATapThatHangsDuringYoungProbesLeavesCoverageHolding` and `TestABypassCannotPassForATapThatHangs`, in `test/coverage`.
