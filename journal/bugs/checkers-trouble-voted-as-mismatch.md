# A checker's own lack of memory was voted as a mismatch

**Found by** an independent test of the engines.

**How it showed.** A client sent requests whose grammars need 130 MB each. The operator answered them one at a time. The checkers replayed four at once, ran out of memory, and gave an honest operator 16 mismatches in 30 verdicts.

**Cause.** Every 400, and every 500 that was not on a list of failures, counted as proof that the model cannot have answered. llama-server answers 400 for `std::bad_alloc`.

**Fix.** The list is turned round. A rejection counts only if its start is a wording known to come from code that looks at the input alone, and it does not end in a lack of memory. Anything else gives no vote, and is tried again. llama.cpp's "failed to parse grammar" hides every exception, so it counts only for a grammar that the adapter measures as small.

**Cost.** A false answer to a request that the engine rejects in unlisted words stays pending, and so counts as bad, where it was a mismatch. A cheat could already get that with [a fatal request](fatal-request-has-no-verdict.md). The list for vLLM and SGLang is short, and was not tried on them.

**Test.** `TestEveryResponseEndsAsAnAnswerOrAClearError` and `TestAGrammarThatIsNotParsedCountsOnlyIfItIsSmall`. `TestWhatTheEngineRejectsForItsInputCannotHaveBeenAnswered` checks the list against llama-server.
