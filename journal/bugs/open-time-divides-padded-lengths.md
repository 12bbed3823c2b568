# Unearned time divided the answers of one padded length

**Cause.** [Open time](../open-time.md) was rounded up to a power of two. An unstreamed answer's time follows from its length, so that was a second rounding of the length, with other steps. [Such steps leave slivers](../padding.md). A test had guarded against this, and went with the prices that it tested.

**Fix.** A padded answer's time is first multiplied by a random factor from 1 to 2. The result is still an upper bound, and answers on either side of a step nearly always count alike.

This was computed for the 2,000 guesses of `test/privacy`, unstreamed, at 1,000 exactly steady speeds from 25 to 50 tokens a second:

| Guesses that are singled out, in expectation | Mean | Worst speed |
|---|---|---|
| Fixed steps | 0.44 | 3 |
| **With the random factor** | 0.024 | 0.19 |

To scale the time by the padded length over the true one was not built: the wait for the first token would be scaled too, and show the length again.

**Cost.** A quiet link's answers count for half as much again. The time is still a rough hint of the length, as any bound on it must be.

**Test.** `TestUnearnedTimeDoesNotDivideAnswersOfOnePaddedLength`.
