# On llama.cpp, reasoning was counted as 0 tokens

**Found by** an independent test of clients.

**How it showed.** An answer of 30 tokens was all reasoning, and its usage said that none was.

**Cause.** The engine gives no such count.

**Fix.** The new dialects count the tokens that the engine has reported by the last reasoning.

**Cost.** llama.cpp's tokens that add no text are left out.

**Test.** `TestReasoningIsCountedThoughTheEngineDoesNot`.
