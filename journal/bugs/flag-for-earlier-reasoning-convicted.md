# One flag of llama-server got an honest operator mismatches, after `engine check` had passed

**Found by** an independent test of clients.

**How it showed.** With `--no-reasoning-preserve` on the operator's server only, chats that sent earlier reasoning back were mismatches.

**Cause.** The flag sets a variable of the chat template. No request pinned it, and no known answer or checked request had earlier reasoning.

**Fix.** `llama.cpp/4` pins the variable. Every new profile has a known answer with earlier reasoning, for variables that only a template knows, and the check has such requests.

**Cost.** One more known answer. Under an earlier profile the flag still convicts. Such a profile does not say which setting is right, and to refuse either would stop a site whose servers all agree.

**Test.** `TestNoFlagDecidesWhetherTheModelReadsEarlierReasoning`. `TestUnderAnEarlierProfileNoFlagConvicts` is expected to fail.
