# A late verdict hid that compute was over budget

**Found by.** An independent test of the standing.

**How it showed.** An operator trained with half of its capacity. Once any later verdict was overdue, which it can cause itself, the grade fell from `over-budget` to `unconfirmed`. The banner also set one epoch's share beside the period's mean budget.

**Cause.** The compute claim tested for missing evidence first, and only its later cases recorded the shortfall. The banner chose its own account.

**Fix.** A shortfall is judged from the epochs that have their verdicts, whatever is missing, and leads the reason. The claim names the account that is over budget, and the banner prints that. See [one judgement](../one-judgement.md).

**Test.** `TestMissingEvidenceDoesNotHideThatComputeIsOverBudget`, in `standing`, and `TestTheFiguresReadAsTrue`, in the console.
