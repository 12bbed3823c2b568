# A stream with many receipts took quadratic time to check

**Found by** a review of the Go verifier.

**How it showed.** A request of 4 MiB whose answer had 2,000 receipts took 7 s to check. That concerns probes, and lines that were saved with their receipt comments. No result was wrong. Only a tap could cause it, since the check stops at the first receipt that is not valid.

**Cause.** For each receipt, the request and all the text so far were hashed again.

**Fix.** One hash is carried on from each receipt to the next.

**Cost.** None.

**Test.** `TestManyReceiptsInAStreamDoNotEachCostAHashOfTheRequest`, in `core/api`.
