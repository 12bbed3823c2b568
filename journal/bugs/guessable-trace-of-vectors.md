# A lazy checker passed on a real engine's embeddings and scores

**Cause.** A trace hashed the tokens' log-probabilities. These answers have no tokens, so theirs was a constant. Where a site sells nothing else, a checker needed no engine.

**Fix.** A replay also asks for the numbers of two inputs that follow from the exchange's salt, and the trace is their hash.

**What remains.** A checker could compute those two and [skip the rest](numbers-need-no-replay.md).

**Test.** `TestTheTraceOfVectorsAndScoresDoesNotFollowFromTheAnswer`, in `internal/engine`.
