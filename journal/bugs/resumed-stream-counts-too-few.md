# A resumed stream stated too few tokens

**Found by** an independent test of streams.

**How it showed.** After a move, running counts lacked up to 60 tokens.

**Cause.** The piece that caught up was withheld, and its metadata went uncounted.

**Fix.** It is counted.

**Cost.** None.

**Test.** `TestAPieceThatOnlyCatchesUpIsCounted`, in `test/link`.

The finder's check counted tokens by their log-probabilities. A choice now opens with a chunk that has none, so the check was changed to skip that one chunk. It still fails on the last release.

The case that first showed it now skips the chunk that opens a choice, which has no log-probability. So changed, it still fails on c5d421db.
