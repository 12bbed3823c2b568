# A wiped office called true receipts invalid until it reached a replica

**Found by** an independent test of the clients.

**How it showed.** A tap's key had been replaced. The office came back with its first accord, and a receipt that had been `sealed` was `invalid`.

**Cause.** The console served whatever accord it started with.

**Fix.** After each start it hands out no accord, and calls no release unsigned, until a majority of the replicas has answered.

**Cost.** A program that checks receipts cannot start while the office has restarted and reaches no majority.

**Test.** `TestAnOfficeThatMayLackAmendmentsHandsOutNoAccord`.
