# Deeply nested tool arguments got an honest operator mismatches on vLLM

**Found by** an independent test of the clients.

**How it showed.** Both sides had the same settings, but started vLLM by different commands. Arguments nested 986 deep were answered by the operator's server and rejected by the checkers': 17 mismatches.

**Cause.** Python's limit on recursion counts the frames already in use. Its error was [believed like any other](checkers-trouble-voted-as-mismatch.md), and the guard's limit applied only to llama.cpp.

**Fix.** That error gives no vote. Gateways reject arguments nested over 256 deep for every engine, so such an answer is never left pending. The check that found this looks for the deepest that a link takes, from 901, so a copy looks from 1.

**Cost.** New profiles have the engine `vllm/2` or `sglang/2`, under which an answer to such a request is a mismatch. Under an earlier profile it stays pending.

**Test.** `TestDeepArgumentsReachNoEngineAndItsOwnLimitConvictsNobody`.
