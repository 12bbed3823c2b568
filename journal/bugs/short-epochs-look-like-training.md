# Epochs shorter than a unit of idle work gave findings

**Found by** a reading of the limits.

**How it showed.** In a test with epochs of 10 s and units of 25 s, an honest operator had a finding in 11 epochs of 20.

**Cause.** A unit earns when it ends. The rule allowed for two seconds of work to cross a seal, however long a unit took.

**Fix.** It allows for a unit's time too.

**Cost.** A cheat can hide one unit's time more in a burst, which is milliseconds by default.

**Test.** `TestEpochsThatAreShorterThanAUnitOfWorkAreJudgedTogether`, in `standing`.
