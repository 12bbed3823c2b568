# The office took more than half of an odd quota of follow-ups

**Found by** an independent test of the cases, by reading.

**How it showed.** With a quota of 1, the inspectors could order nothing after a mismatch.

**Cause.** The half was rounded up.

**Fix.** It is rounded down.

**Cost.** With a quota of 1, the office orders nothing by itself.

**Test.** `TestTheOfficeLeavesAtLeastHalfOfAnyQuotaToTheInspectors`, in `internal/office/followup`.
