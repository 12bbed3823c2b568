# An answer whose log-probabilities passed 8 MiB failed after all its work

**Found by** a reading of [an earlier fix](log-probabilities-are-rejected-late.md).

**How it showed.** The request was admitted and computed, and then ended as `rejected_by_engine`.

**Cause.** A tap can limit tokens, but only the engine knows their bytes.

| Option | Why not |
|---|---|
| Refuse every limit that might not fit | Tried before. It refuses the many requests whose answers end early |
| Lower the limit by an estimate | Tried before. It cut answers at half of their room |
| Let each choice use what the others leave | They run at once, and a replay must end each at the same token |

**Fix.** With `logprobs` or `echo`, the tap gives each choice an equal share of the bytes, as it does of the tokens. That is the task's `room`. A choice that has generated so much ends as `length`, in the gateway and in a replay alike. Earlier exchanges have no `room`, and replay as before.

**Cost.** A task has one more member. One long choice among short ones ends at its share, though the whole would have fitted: with 128 choices that is 60 KiB. The answer still fails behind a router that drops running counts of tokens, or if its echo alone is far larger than estimated.

**Test.** `TestAnAnswerWhoseLogProbabilitiesFillItsRoomEndsAtItsLength`, `TestLlamasLogProbabilitiesEndWithTheirRoom` and `TestVLLMsLogProbabilitiesEndWithTheirRoom`.
