# After a restore with a change waiting, the webhook's last word stayed compliant

**Found by** an independent test of the fixes to the office.

**How it showed.** The office came back on an old disk whose queue held the present standing, under an id that the receiver had seen. The receiver dropped it as a repeat.

**Cause.** A start took the queue's last entry for the last standing that it had noticed.

**Fix.** Every start queues the standing anew.

**Cost.** One more post after such a start.

**Test.** `TestTheWebhookHearsOfEveryChangeOfStandingThroughItsOutageAndARestart`, in `internal/office/console`, now expects that post.
