# A stalled stream held up pruning

**Found by** a review of [the fix for long answers](long-answer-stops-pruning.md).

**How it showed.** On the fake clock, while one stream sent nothing for 40 s, the vaults kept over four fifths of all that was written.

**Cause.** A stream counted as renewed only from its next piece. If its connection had ended before that, its record would have named its last frame, which rests on the old segments.

**Fix.** After a renewal, the gateway stores a frame with an empty piece of each answer that has been silent for a second. It tells the tap only which answers those are. The tap counts the frame as their last, and moves the watermark on.
We weighed cutting such streams off, but a slow answer is no fault.

**Cost.** One small frame for each renewal that finds a stalled answer. It has no record, so a connection's frame records can skip a number. The link has a new field, in version 3 of the protocol. Vaults read the frame as they read any other.

**Test.** `TestAStreamThatSendsNothingMoreDoesNotHoldUpPruning`. `TestAStreamThatStallsIsStillOpenedAfterItsConnectionEnds` fails if the record names the earlier frame.
