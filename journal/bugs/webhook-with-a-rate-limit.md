# A webhook with a rate limit got one finding a minute, and never the standing

**Found by** an independent test of the clients.

**How it showed.** A receiver took one post a second, and answered 429 to the rest. In three minutes it got 5 of 66 findings, and never heard `not-compliant`. With no limit, one 503 put findings out of order.

**Cause.** Each round posted the whole backlog, whatever the answers, and only then the standing. Any refusal doubled the pause, even if the round had delivered something.

**Fix.** The standing goes first, and findings wait while it gets 429, since a second test showed that they would take its every turn. A round ends at a 429, once it has delivered something or waited three seconds. After a 408 or 5xx it retries that finding, up to three times in a round, before it goes on. The pause grows only while nothing is accepted.

**Cost.** A finding on which the receiver always fails holds each round up for 3 s. The standing can arrive before the finding that caused it.

**Test.** `TestAReceiverThatRefusesSomePostsHearsAllSoonAndInOrder`, in `internal/office/console`.
