# One open stream made training look like an ordinary doubt

**Found by** an independent test of the claims.

**How it showed.** With 31% unexplained and one slow stream open, there was no finding, and the grade was only unconfirmed.

**Cause.** Open time excused any shortfall.

**Fix.** It excuses only `serving_percent`. With none declared, it withholds the finding, but the grade is over budget. See [the decision](../rule-sets.md#open-requests).

**Cost.** An optional key. An honest site whose load exceeds its budget is graded over budget until it declares a share.

**Test.** `TestOpenRequestsExcuseOnlyWhatTheEpochsTermsAndRulesAllow`, in `standing`.
