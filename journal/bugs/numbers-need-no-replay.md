# A checker could skip replays of numbers, and of answers with little metadata

**Found by** a reading of the limits.

**How it showed.** A checker that copied the numbers from the opening, and computed only two short inputs, had the right tags. An answer that was cut after under 8 bytes of metadata had no tags at all.

**Cause.** All that the adapter kept of the engine's response was in the opening.

**A first fix** [kept each number's lowest bits out of the answer](../traces-of-numbers.md), and put them in the trace. That did nothing at half precision, or under an earlier profile, and it [changed the numbers](hidden-bits-change-numbers.md).

**Fix.** [An opening has no text](../openings-without-text.md), and the trace covers the replayed text. Every whole match has tags.

**What remains.** A count, or one or two scores, can be guessed against their hash. That is among the limits.

**Test.** `TestTheTraceOfHalfPrecisionNumbersNeedsAReplay`, `TestAnOpeningShowsACheckerNoneOfTheAnswersText`, `TestOnlyAWholeMatchHasATrace` and `TestAPrefixOfEmbeddingsHasATrace`.
The first failed with the text left out of the trace.
The first was an expected failure, in which the lazy checker copied the numbers from the answer. It now copies whatever the opening has, and tries vectors and both kinds of profile too.
