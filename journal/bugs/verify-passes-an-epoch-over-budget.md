# `verify` passed a bundle that was over its budgets

**Found by.** An independent test of the standing.

**How it showed.** An epoch with five restarts, and a budget of three, got `ALL MATCH` and status 0.

**Cause.** The command looked only at verdicts and compute.

**Fix.** It prints `standing.EpochDoubts`, which is made of the claims' own rules, and the bundle's findings. See [one judgement](../one-judgement.md).

**Test.** `TestVerifyDoesNotPassAnEpochThatIsOverABudget`, in `test/standing`.
