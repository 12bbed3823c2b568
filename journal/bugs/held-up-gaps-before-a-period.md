# Short periods multiplied the budget for held-up gaps

**Found by** a reading of the code.

**How it showed.** A link was held up for 20 s twice in an hour, against a budget of 30 s. The hour was unconfirmed, and each half of it held.

**Cause.** Of the gaps just before a period, only those blamed on the tap counted towards its window. An operator can make its gaps look held up.

**Fix.** All of a link's silences count. Outages of the replicas still do not, so a period after one can hold.

**Cost.** A period is now unconfirmed wherever it and the hour before it were.

**Test.** `TestShortPeriodsDoNotMultiplyTheBudgetForGapsThatLookHeldUp`, in `standing`.
