# An accord with no capacity got a finding of unexplained compute

**Found by** the tests of floods, just after [epoch 1 got an account](first-epoch-has-no-account.md).

**How it showed.** The findings said that 100% of epoch 0 was unexplained.

**Cause.** An account of no epoch reads as wholly unexplained, and the first epoch's was used without a check.

**Fix.** It is used only if it is of epoch 1.

**Cost.** None.

**Test.** `TestWithNoCapacityTheFirstEpochHasNoFindingOfCompute`, in `standing`.
