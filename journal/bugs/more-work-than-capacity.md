# Work of 150% of the declared capacity passed

**Found by** an independent test of the claims.

**How it showed.** With a budget of 72%, three accelerators worked under a declaration of two, and compute held.

**Cause.** The budget for missing work also served as the allowance for excess work.

**Fix.** A period may exceed its capacity only by what can be carried over its first seal. Each epoch is checked too, so that a poor one cannot hide a rich one.

**Cost.** None.

**Test.** `TestTheBudgetExcusesNoWorkBeyondTheCapacity`, in `standing`.
