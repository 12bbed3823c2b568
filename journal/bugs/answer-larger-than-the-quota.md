# One answer that is larger than a link's quota leaves the answers claim unconfirmed (open)

**Found by** a reading of the limits.

**How it showed.** The accord declared 2,000 bytes an epoch, and a client asked for 1,000 tokens in one piece. That epoch then had more traffic than its samples cover. The standing says so, which is true, and nobody is accused.

**Cause.** A piece has one record, and so lies in one epoch. A tap makes a large one wait until the link has earned it, but cannot divide it.

**Fix.** None that serves the client. [Reserving each request's longest answer](../tap-counts.md#overshooting-the-quota) would refuse much honest traffic. Dropping the piece would refuse an answer that the accord's `max_tokens` allows, however often it was asked for. Letting the claim hold would state a draw that was not made. The two terms contradict each other, and the parties can amend the volume.

**Cost.** None. It takes a link whose quota for a whole epoch is less than one answer.

**Test.** `TestOneAnswerThatIsLargerThanTheQuotaLeavesTheAnswersHolding`, in `test/standing`, which is expected to fail.
