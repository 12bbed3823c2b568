# A profile accepted tools that the model never saw, and counts that were wrong

**Found by** an independent test of real engines.

**How it showed.** Under Gemma 2's template a request that demanded a call got 200 and prose. On vLLM, `count_tokens` gave 197 for a prompt that was billed as 1,010.

**Cause.** A feature was accepted if its test was answered at all. vLLM's `/tokenize` reads earlier reasoning only under another name than its chats do.

**Fix.** Tools and images must make the prompt longer, and four counts must equal their chats' prompts. `vllm/5` gives a count that other name. Under any profile, an answer that lacks a demanded call is an error.

**Cost.** About 14 more short requests when a profile is made.

**Test.** `TestAProfileAcceptsToolsOnlyIfTheModelReadsThem`, `TestACountOnVLLMHasEarlierReasoningOrIsNotOffered` and `TestAnAnswerWithoutTheCallThatWasDemandedIsNotComplete`.
