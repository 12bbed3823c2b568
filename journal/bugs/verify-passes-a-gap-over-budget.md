# `verify` passed a bundle whose tap was away for longer than its budget

**Found by.** An independent test of the views.

**How it showed.** A tap was paused for 12 s, with a gap budget of 6 s. The standing was unconfirmed, and the epoch's bundle got `ALL MATCH` and status 0.

**Cause.** The command ignored the bundle's timesheet, since findings outside the bundle can explain a gap. But none excuses a gap that is over the budget.

**Fix.** `standing.EpochDoubts` applies the coverage claim's rule to each tap's own gaps. Outages of the inspection are still left to a period's dossier.

**Test.** `TestVerifyDoesNotPassAnEpochWhoseGapsAreOverBudget`, in `test/standing`.
