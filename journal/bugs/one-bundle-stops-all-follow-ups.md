# One unreadable bundle stopped all automatic follow-ups

**Found by** a review of the design.

**How it showed.** It was seen first by reading.

**Cause.** The loop over the held epochs ended at its first error.

**Fix.** It goes on, and reports the errors together.

**Cost.** None.

**Test.** `TestOneUnreadableBundleStopsNoOtherFailureFromBeingFollowedUp`.
