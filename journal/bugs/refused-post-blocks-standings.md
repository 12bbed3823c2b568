# One refused post of the standing blocked all later ones

**Found by** an independent test of an earlier fix.

**How it showed.** A receiver answered 409 to a repeat. Its last word stayed `compliant`, and no metric showed the queue.

**Cause.** The new queue stopped at its first post that failed.

**Fix.** After a lasting refusal the next change is tried, and once that is accepted the refused one is given up. The gauge counts the queue.

**Cost.** None.

**Test.** `TestAPostThatTheWebhookRefusesForGoodHoldsUpNoLaterStanding`.
