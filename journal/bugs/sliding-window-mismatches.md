# A model with a sliding window gave an honest operator mismatches on llama.cpp

**Found by** an independent test of engines and fleets.

**How it showed.** With a window of 512 tokens on two layers, ordinary conversations gave 3 to 7 mismatches in 24 samples. `engine check` had passed, and `--no-cache-prompt` changed nothing.

**Cause.** Attention adds up the cache's cells in their order. For such a layer llama.cpp uses the cells as a ring, and leaves those outside the window out of a saved state, so the order depended on the batch and on the cache. Our patch for salts also overruled `--no-cache-prompt`.

**Fix.** The recipe's build keeps every token in its own cell, in a saved state too, so the prefix cache can stay on. The flag wins over a salt. Models with recurrent layers reuse no prefix; none was run. `engine check` now holds long conversations, which show a server of the earlier build. No known answer is long enough for that.

**Cost.** Such layers take as much memory as the others. Their long answers have other bits than in the earlier build, so all servers of such a model must be rebuilt together. No real Gemma or gpt-oss was run.

**Test.** `TestCachedConversationsReplayThoughTheModelHasASlidingWindow` and `TestAServerThatIsToldToCacheNothingCachesNothing`.
