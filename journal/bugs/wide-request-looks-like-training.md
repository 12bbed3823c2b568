# A request on more than 16 accelerators gave findings of training

**Found by** an independent test of the claims.

**How it showed.** One client's seeded requests on 256 accelerators gave a finding in each epoch.

**Cause.** The width that an open request excuses was a constant.

**Fix.** It is the term `request_width`. A default of 16 still accused wider sites, so unless it is declared, a request may occupy them all. See [the decision](../rule-sets.md#open-requests).

**Cost.** An optional key in the accord. A cheat gains nothing, since it could open one request for each 16. But without that key, the probes alone can withhold a careless cheat's finding, which leaves only the grade.

**Test.** `TestAnOpenRequestCountsOnItsDeclaredWidthUpToWhatItCanCost`, in `core/tap`.
