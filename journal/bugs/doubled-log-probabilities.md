# OpenAI's stream helper counted later choices' log-probabilities twice

**Found by** an independent test of the APIs.

**How it showed.** With `n` of 8, seven choices had twice their sum.

**Cause.** That library copies a choice's first chunk, and then adds its log-probabilities again. Engines begin with a chunk that has only the role.

**Fix.** A tap does so too, if log-probabilities are wanted.

**Cost.** One more chunk for each such choice.

**Test.** `TestNoChoicesFirstChunkHasLogProbabilities`.
