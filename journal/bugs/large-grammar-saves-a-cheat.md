# A schema of 372 bytes saved a false answer from its verdict

**Found by** an independent test of the known limits.

**How it showed.** Every llama-server refuses five strings with a `minLength` of 3,000. The operator answered such requests with any text, and the samples ended as `not-replayable`.

**Cause.** llama.cpp has the same words for a wrong grammar as for lack of memory, so checkers believed them only of a small one. Gateways had no limit.

**Fix.** Our build says when it lacks memory, so a replayer believes those words from it at any size. We first had the replayer send a sound grammar of twice the size, and believe the words if the engine read that. Under a limit on memory this gave an honest operator 2 mismatches in 60, even with one large replay at a time: no probe needs memory in the same way as another grammar. The dialect `llama.cpp/3` limits the size, by one rule for gateways and replayers. The measure now goes by each bound's value, and counts the names that are copied with it. A known answer of the largest size would have been such a probe too.

**Cost.** Schemas beyond the limit get 400. A cheat that answers one under an earlier dialect is still only unconfirmed, as is any whose checkers have another build. So is one that finds a request which the checkers' engines reject in unknown words, or do not survive.

**Test.** `TestNoSizeOfGrammarSavesAFalseAnswer` and `TestAReplayEngineThatIsShortOfMemoryForAGrammarConvictsNobody`.
