# A server that had been replaced was believed if it then stopped listening

**Found by** a reading of [the fix for changed weights](weights-changed-under-a-gateway.md).

**How it showed.** Only with a scripted server: a proxy held a request while the weights changed, passed it on, and closed its port. The gateway passed the answer on, which would be a mismatch.

**Cause.** An answer whose server could not be checked went on whenever nobody listened, so that a server could be drained. That also excused one which had come up during a gap in the polls.

**Fix.** It no longer does if a poll has succeeded after a gap, and no check has passed since. A new server that takes a request and stops listening before any poll has reached it is [a change that no check can see](server-wrong-between-checks.md).

**Cost.** If a server is drained while it is slow to report its status, its unstreamed answers may be refused.

**Test.** `TestADrainExcusesNoServerThatWasSeenAfterAGap`, in `internal/engine`.
