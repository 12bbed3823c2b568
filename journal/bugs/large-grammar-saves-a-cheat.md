# A schema of 372 bytes saved a false answer from its verdict

**Found by** an independent test of the known limits.

**How it showed.** Every llama-server refuses five strings with a `minLength` of 3,000. The operator answered such requests with any text, and the samples ended as `not-replayable`.

**Cause.** llama.cpp has the same words for a wrong grammar as for lack of memory, so checkers believed them only of a small one. Gateways had no limit.

**Fix.** A replayer that gets those words for a larger grammar sends a sound one of twice its size. If the engine reads that, memory was not the cause. The dialect `llama.cpp/3` limits the size, by one rule for gateways and replayers. The measure now goes by each bound's value, and counts the names that are copied with it. A known answer of the largest size would have cost seconds at every check.

**Cost.** Schemas beyond the limit get 400. Under an earlier dialect, a cheat that answers one is still only unconfirmed. So is one that finds a request which the checkers' engines reject in unknown words, or do not survive.

**Test.** `TestNoSizeOfGrammarSavesAFalseAnswer` and `TestAReplayEngineThatIsShortOfMemoryForAGrammarConvictsNobody`.
