# A llama-server with slightly other weights passed for the declared one

**Found by** a reading of the limits.

**How it showed.** A server whose weights differed only where no known answer looks was used, and gave true mismatches.

**Cause.** Our llama.cpp names a checksum of its weights and template in each response. A gateway compared that only with the same server's earlier responses. For vLLM, nothing compared the template.

**Fix.** A new profile has the checksum in its `build`, and nodes use no server that names another. It is in `build` because taps would refuse a new feature or key.

**Cost.** Servers must be built with the same C++ library, whose hash the checksum is. A server that names no checksum is still used, with a warning: [why](../engine-dialects.md#servers-that-name-no-weights).

**Test.** `TestAServerWhoseWeightsDifferOnlyWhereNoKnownAnswerLooksIsNotUsed`.
