# Log-probabilities silently lowered `max_tokens`

**Found by** an independent test of clients.

**How it showed.** A request for 13,000 tokens with 20 log-probabilities was cut at 12,192, at half of the 8 MiB that an answer may have.

**Cause.** The tap lowered every limit by a cautious estimate of the size.

**Fix.** It lowers only the model's default. Refusing a larger one would have failed the many requests whose answers end early.

**Cost.** An answer that really reached 8 MiB failed, [until it was ended there](log-probabilities-fill-an-answer.md).

**Test.** `TestLogProbabilitiesDoNotLowerALimitThatTheClientChose`.
