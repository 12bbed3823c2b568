# One silent replica choked the lookups of receipts

**Found by** an independent check of clients' records.

**How it showed.** With one replica frozen, 336 of 400 lookups got 429.

**Cause.** Each lookup made new clients, and so waited for the silent replica again.

**Fix.** The client remembers the two that answered.

**Cost.** None.

**Test.** `TestOnlyTheFirstLookUpsWaitForASilentReplica`.
