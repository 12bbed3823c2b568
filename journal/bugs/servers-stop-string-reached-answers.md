# A llama-server's own stop string reached answers

**Found by** an independent test of the clients.

**How it showed.** With a stray `--reverse-prompt`, the operator's server gave the known answers, and ordinary traffic got mismatches.

**Cause.** The adapter pinned no stop string, and llama-server falls back on its own. It does the same with the budget for reasoning.

**Fix.** `llama.cpp/2` sends a stop string that begins with a code which is no character, and the largest budget. The budget was not tried, since the test model does not reason.

**Cost.** A profile with the engine `llama.cpp` keeps the fault until it is declared again.

**Test.** `TestKnownAnswersTellEnginesApart`.
