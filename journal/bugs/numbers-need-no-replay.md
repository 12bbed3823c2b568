# A checker could vote on embeddings, scores and counts without replaying them

**Found by** a reading of the limits.

**How it showed.** A checker that copied the numbers from the opening, and computed only two short inputs, had the right tags. For a count it needed no engine at all.

**Cause.** All that the adapter kept of the engine's response was in the opening. Also, a prefix of a large answer of embeddings has no metadata, so its votes had no tags.

**Fix.** [The trace hashes what the answer leaves out](../traces-of-numbers.md): a count's token ids, and each number's lowest bits. A prefix of embeddings has tags. All three need a profile with `hidden_bits`.

**Cost.** A vector's numbers differ from the engine's by up to 2^-23 of their size, and a score by 2^-15. An earlier profile must be made again to gain this. Replaying a count on llama.cpp takes two more requests, to `/apply-template` and `/tokenize`.

**Test.** `TestTheTraceOfAnEmbeddingNeedsItsInputToBeReplayed`, `TestTheTraceOfALegacyCountNeedsItsTokens`, `TestTwoLlamaServersAgreeOnTheTracesOfNumbers` and `TestAPrefixOfEmbeddingsHasATrace`.
