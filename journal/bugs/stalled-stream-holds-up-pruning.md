# A stalled stream holds up pruning

**Found by** a review of [the fix for long answers](long-answer-stops-pruning.md).

**How it showed.** On the fake clock, while one stream sent nothing for 40 s, the vaults kept over four fifths of all that was written.

**Cause.** A stream is renewed only with its next frame. Until then a draw can need the segments that its last record names.

**Fix.** None yet.

**Cost.** The vaults need room for what is written in `max_age`. Nothing is lost.

**Test.** `TestAStreamThatSendsNothingMoreDoesNotHoldUpPruning`, in `test/retention`, which is expected to fail.
