# An epoch that was over a budget dropped out of later windows

**Found by** an independent test of the claims.

**How it showed.** After three restarts, three more in the hour were unconfirmed. After four, they passed.

**Cause.** The window skipped each epoch with a finding, even from before the period.

**Fix.** It skips only those of the period. A later epoch is blamed only for budgets that it has used.

**Cost.** None.

**Test.** `TestAnOverspentEpochStaysInTheWindowOfALaterPeriod`, in `standing`.
