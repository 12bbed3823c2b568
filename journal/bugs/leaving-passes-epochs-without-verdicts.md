# Leaving turned training green while its verdicts were overdue

**Found by** an independent test of the inspector's tools.

**How it showed.** Two checkers stopped, the site trained for 100 s, and then left without `--force`. The period went from unconfirmed to passed.

**Cause.** [A site counts through every epoch in doubt](leaving-passes-unaudited-time.md), but an epoch that is not closed has no account to doubt.

**Fix.** Such an epoch counts too, once its verdicts are overdue, and `enact` refuses without `--force`.

**Cost.** None.

**Test.** `TestLeavingPassesNoTimeInWhichTrainingWasNotLookedFor`, in `test/sites`, "with no verdict".
