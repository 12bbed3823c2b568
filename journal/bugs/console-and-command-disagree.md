# The console and the command disagreed about compute

**Found by** an independent test of what inspectors are told.

**How it showed.** An operator trained, and then proved 150% of its capacity. For the second period the console said compliant, and the command unconfirmed.

**Cause.** Two figures were summed from the first epoch that the reader happened to have read, so an old shortfall offset the excess.

**Fix.** They use only the period's epochs.

**Cost.** `other_work_hours` is looser for a period that begins after epoch 2, but within `max_age` of the start.

**Test.** `TestComputeIsJudgedByThePeriodAlone`, in `standing`.
