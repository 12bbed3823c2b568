# Seeded clients got an honest site graded over budget

**Found by** a review of the tests that had been eased.

**How it showed.** Ten seeded requests a second left 26% of a default site unexplained, and its grade was `over-budget`. With `serving_percent = 10` it was the same.

**Cause.** Such answers earn nothing, and nothing limited how much of the capacity they could take.

**Fix.** [The accord says on which share engines may run](../engines-share.md), and the operator keeps to it.

**Cost.** A trainer that keeps requests open is only unconfirmed within that share. An imitated accelerator serves at most 125 reference requests a second, and not 360.

**Test.** `TestSeededClientsTakeNoHonestSiteOverBudgetAndHideNoTrainingBeyondTheEnginesShare`, in `test/cheats`, and `TestNothingThatAnOperatorSendsItselfHidesTrainingBeyondTheEnginesShare`, in `standing`.
Both failed with the share left out of the account, and the honest site was `over-budget`.
