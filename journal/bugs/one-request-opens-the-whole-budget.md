# By default, one open request gave a whole site its busy budget

**Found by** an independent reading of the defaults.

**How it showed.** With a budget of 72% and no `request_width`, 65% of training passed beside a single open request, on any number of accelerators.

**Cause.** An undeclared width stood for all the accelerators. That is the safe guess for withholding a finding, but the same time also raised the budget.

**Fix.** An undeclared term neither passes nor accuses. For the budget, a request of unknown width counts on one accelerator. The rest leaves a doubt that names the term.

**Cost.** A site whose requests are wide must declare that to pass. A cheat can still keep a request open for each accelerator: [no rule can stop that](../quiet-budget.md).

**Test.** `TestOneOpenRequestGetsTheWholeBudgetOnlyIfItIsDeclaredThatWide`.
