# A long answer with log-probabilities was rejected only once it had been computed

**Found by** a review of the fix that keeps a client's `max_tokens`.

**How it showed.** By the code, 16 choices of 2,000 tokens with 20 log-probabilities were admitted, though their notes exceed an answer's 8 MiB.

**Cause.** The limit was neither lowered nor checked.

**Fix.** If `ignore_eos` or `min_tokens` makes that certain, the request gets 400 at once, with the most that it may ask for. We first refused all such requests. But an independent test then had one of 128 choices whose answer fitted. It also showed that a limit equal to the model's was still lowered, and now only a default is.

**What was left.** [Other answers that outgrew 8 MiB](log-probabilities-fill-an-answer.md).

**Test.** `TestALimitWhoseLogProbabilitiesWouldNotFitIsRefusedAtOnce`.
