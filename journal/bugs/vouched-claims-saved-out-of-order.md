# A replica could drop a replaced key's lane claims

**Found by** an independent reading of the copying of facts.

**How it showed.** In a test, a replica copied the same two claims from two others at once, and ended with only the first.

**Cause.** Such a claim is taken once a second replica offers it. Each page was second for one claim, and the later claim reached the store first, where it had no place yet. Both cursors had moved past it.

**Fix.** A page vouches and saves under one lock, after its facts have been verified.

**Cost.** None, unless a page has facts of a replaced key.

**Test.** `TestPagesThatVouchAtOnceLoseNoLaneClaim`, in `internal/replica`.
