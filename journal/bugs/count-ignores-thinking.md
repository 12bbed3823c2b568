# On vLLM, a count of tokens ignored `thinking`

**Found by** an independent test of the APIs.

**How it showed.** A link counted 24 tokens, and then billed 36.

**Cause.** vLLM's `/tokenize` does not know `reasoning_effort`.

**Fix.** `vllm/3` gives a count the two variables of the template that a chat derives from it.

**Cost.** None.

**Test.** `TestACountOnVLLMHasTheVariablesThatItsChatWould`.
