# A long answer with log-probabilities was rejected only once it had been computed

**Found by** a review of the fix that keeps a client's `max_tokens`.

**How it showed.** By the code, 16 choices of 2,000 tokens with 20 log-probabilities were admitted, though their notes exceed an answer's 8 MiB.

**Cause.** The limit was neither lowered nor checked.

**Fix.** Such a request gets 400 at once, with the most that it may ask for.

**Cost.** It is refused even if its answer would have been short. The estimate allows ten bytes for a token, so a model with longer ones can still be rejected late.

**Test.** `TestALimitWhoseLogProbabilitiesWouldNotFitIsRefusedAtOnce`.
