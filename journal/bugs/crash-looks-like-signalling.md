# A crash under a release schedule gave a finding of signalling

**Found by** a trial of the limits on crashes.

**How it showed.** A link's only gateway was killed with 400 streams open. That counted as 4,800 of the operator's own bits, which is over the default budget.

**Cause.** A lost connection freed its streams from the pace only if they moved to another gateway.

**Fix.** It always does. The cuts still count towards the schedule's `limit`, and towards the budgets for crashes.

**Cost.** A cheat gains nothing, since a gateway can already say that it is behind.

**Test.** `TestACrashUnderAScheduleIsCountedButIsNotTheOperatorsOwn`, in `test/link`.
