# `fsck` passed a vault whose files of shards were all gone

**Found by** an independent test of the operator's procedures.

**How it showed.** With only the indexes left, it printed `0 shards`, and no problem.

**Cause.** It listed only the files of shards.

**Fix.** Pruning removes the index first, so it reports an index that is alone.

**Cost.** None.

**Test.** `TestACheckReportsAnIndexWhoseShardsAreGone`.
