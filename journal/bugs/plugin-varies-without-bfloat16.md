# The plugin for vLLM was not batch-invariant on a processor without bfloat16

**Found by** the long tests, on a Xeon with AVX-512 but neither BF16 nor AMX.

**How it showed.** With SmolLM2 the self-test stopped the server. With the test model it passed, by luck.

**Cause.** There oneDNN uses one kernel for under 8 rows, and another from 8 on. With four threads, it also differed at many counts that are no multiple of 4. We first cleared it wrongly: products of normal random numbers in bfloat16 showed no difference at all. With sizes spread over several powers of ten, about one in 4,000 differed.

**Fix.** On such processors rows are padded to a multiple of 8. Padding only up to 8 was not enough. The self-test now also multiplies such widely spread numbers.

**Cost.** Small steps take longer there, and have other bits than before, so such a model must be declared again. The new part of the self-test has not run on a processor with BF16.

**Test.** `TestThePluginForVLLMInstallsAndPassesItsTests`, on such a processor.
