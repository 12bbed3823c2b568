# The chunk that opens a choice counted tokens that were yet to come

**Found by** an independent test of resumed streams, which we first took to be outdated.

**How it showed.** With log-probabilities and running counts, the chunk that has only the role stated one token. vLLM's states none.

**Cause.** It had the count of the release that it was part of.

**Fix.** It has the count before that release, and the first has a comment of its own for the meter.

**Cost.** One more comment.

**Test.** `TestTheChunkThatOpensAChoiceCountsNoToken`.
