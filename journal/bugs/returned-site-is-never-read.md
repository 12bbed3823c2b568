# The commands never read a closed site that had come back

**Found by** an independent test of many sites.

**How it showed.** With no register running, `standing` and `report` called a site compliant that served again and was caught.

**Cause.** They skipped a site whose kept reading was finished.

**Fix.** Every site is tried, and a register is ready only once it has tried them all.

**Cost.** The commands wait for closed sites' addresses to fail.

**Test.** `TestASiteThatHasLeftAndCheatsIsShownByEveryReader`.
