# A request on more than 16 accelerators gave findings of training

**Found by** an independent test of the claims.

**How it showed.** One client's seeded requests on 256 accelerators gave a finding in each epoch.

**Cause.** The width that an open request excuses was a constant.

**Fix.** It is the term `request_width`. See [the decision](../rule-sets.md#open-requests).

**Cost.** An optional key in the accord.

**Test.** `TestAnOpenRequestCountsOnItsDeclaredWidthUpToWhatItCanCost`, in `core/tap`.
