# The banner stayed pale beside new trouble

**Found by** independent tests of cases and of several sites.

**How it showed.** After one explained finding, eight more epochs over budget changed nothing. The banner of all sites stayed pale while another site's verdicts were overdue.

**Cause.** Only epochs with a finding counted as open, and the combined standing looked only at the other sites' grades.

**Fix.** Each epoch that falls short by more than its outages is open, and a case can list it. Nothing is explained while any site has such an epoch, or is overdue or in doubt.

**Cost.** None.

**Test.** `TestAnEpochOverBudgetIsOpenThoughItHasNoFinding` and `TestNothingIsExplainedWhileAnotherSiteMayHideAFailure`, in `standing`.
