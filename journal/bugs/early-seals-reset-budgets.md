# An operator could have its budgets afresh every four seconds

**Found by** a reading of the limits.

**How it showed.** Only in a unit test: epochs of four seconds each used the whole budget for refusals, and coverage held.

**Cause.** Budgets are for each epoch, and an epoch ends early once 256 lanes have ended. With over 85 taps, that is within the budget for restarts.

**Fix.** Coverage is unconfirmed if an early epoch used more than its share of the links' budgets, or if two in a row are shorter than a whole one. That is a doubt and no finding, since a power cut can do the same.

**Cost.** None. By ending every other epoch early, an operator can still have up to twice its budgets for restarts, for the size of unanswered requests, and for signals.

**Test.** `TestEarlySealsDoNotBuyFreshBudgets`, in `standing`.
