# Each period had an hour's budgets anew

**Cause.** [`budget_window`](short-epochs-multiply-budgets.md) and [`crash_budget`](full-tap-exceeds-a-budget.md) were checked only among the period's own epochs. A link could leave 5 GiB unanswered every five minutes, and coverage held for each epoch alone. Nor did the claim say that it had allowed for a crash.

**Fix.** A period now needs the window before it, whose gaps and interruptions count towards its own. They count against no period that spent nothing. A claim that holds only by `crash_budget` says so.

Accords with epochs of seconds have no window, and to read an hour of theirs would cost thousands of bundles. There, a crash in a period's first hour leaves it unconfirmed, unless the inspection began with it.

**Test.** `TestAPeriodDoesNotRenewTheBudgets` and `TestACrashIsExcusedOnlyIfTheHourBeforeItWasChecked`.
