# A watch with an absurd time made its replica panic

**Found by** the explorer's liar, with seed 5, in two runs of three.

**How it showed.** `the saved entry epoch/0000000006/draw: malformed encoding: negative duration`.

**Cause.** A replica takes its own saved watches' word for how far ledger time has come. The liar signs with its replica's key, so a watch that ended at the largest time came back to it, and the next deadline overflowed. Another replica needs two such watches, so only the holder of a replica's key can do this, and only to that replica.

**Fix.** A watch that ends after more than 146 years proves nothing.

**Cost.** None.

**Test.** `TestAWatchFromTheEndOfTimeProvesNothing`.
