# Unended answers counted twice while a draw was overdue

**Found by** tracing a lead from an independent check, in which the standing had once had 7 unended answers against the check's 10.

**How it showed.** A replica was away, and a tap was killed with 20 streams open. Then the office stopped. The standing had 40 unended answers.

**Cause.** The dead lane stayed in the seals. An epoch with no draw was counted from its own seal alone, so it took those answers for open ones.

**Fix.** Readers count such an epoch against the seal before it, like any other.

**Cost.** None.

**We found no way to count too few,** and did not see that again. A tap counts an answer as begun under the lock in which it appends its first frame, and accepts no first piece without output unless it ends the exchange.
An epoch leaves out only what the one before it counted. Epochs are drawn in order, and now count alike whether drawn or not. So over the whole life, the sum is at least what each lane's last head shows. The lead's run was not kept, so it stays unexplained.

**Test.** `TestTheStandingCountsAsUnendedJustTheAnswersThatClientsSawBreakOff`.
