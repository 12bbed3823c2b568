# A rejection in unknown words saved a false answer

**Found by** an independent test of the known limits, and by reading the engines' source.

**How it showed.** A cheat answered only what the checkers' engines reject in unlisted words, and its samples ended as `not-replayable`. On vLLM, a template's exception would do, or the schema `{"$ref":"#"}`. On llama.cpp, so would a long input to rerank, or any error made to quote `std::bad_alloc`.

**Cause.** Checkers had a list of the errors that an input causes. That set has no end, since templates write their own. The errors in which two servers of one profile can differ are few.

**Fix.** For our own builds the list is turned round, [for the second time](checkers-trouble-voted-as-mismatch.md). What makes that safe now is that their releases are pinned, and that their header shows an error to be no proxy's.

- A rejection is believed unless it is blank, or names a shortage of memory, stack, threads or time.
- If the request has such words too, it is sent again with them misspelt. An error that changes in just that way was quoting. A true shortage does not change, so a client cannot frame the operator with them.
- The plugin aborts a request whose grammar failed for a shortage, and gives the other failures words of their own.
- A new profile has llama.cpp's limit on inputs to embed, and nodes use no server with another.

**Cost.** A shortage in words that we missed would convict, if two checkers each met it twice between passing checks; [that is mended](failed-allocation-convicts.md). A cheat is still only unconfirmed if the request kills or exhausts the checkers' engines, has an image that llama.cpp cannot load, or gives an error that ends in a colon. [No design decides the first](fatal-request-has-no-verdict.md), and the engines report a shortage in just the other two ways. Other builds keep the old list.

**Test.** `TestAnAnswerToWhatEveryServerRejectsInUnknownWordsConvicts`, `TestAShortageOfOurOwnBuildConvictsNobody`, `TestNoWordsThatACheatHasLlamaServerQuoteSaveItsAnswer`, `TestAProfileFixesTheLongestInputToRerank` and `TestAnAnswerToWhatVLLMRejectsConvicts`.
