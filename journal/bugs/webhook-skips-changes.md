# The webhook gave up a change of standing that it could not deliver

**Found by** an independent test of the office.

**How it showed.** While the receiver answered 503, the standing became unconfirmed and recovered. The receiver never heard of it.

**Cause.** Only the present standing was posted, each time under a new id.

**Fix.** Each change is noticed whatever the receiver does, and waits on disk with a fixed id. They are posted in order.

**Cost.** One more file in the office's folder.

**Test.** `TestTheWebhookHearsOfEveryChangeOfStandingThroughItsOutageAndARestart`.
