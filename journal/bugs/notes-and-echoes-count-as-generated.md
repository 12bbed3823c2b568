# Under a schedule, log-probabilities and echoes counted as generated text

**Found by** independent tests of receipts and of the APIs.

**How it showed.** 50 tokens were billed as 3,916, and an echo with `max_tokens` 16 as 342. Scoring 32 prompts would have waited 680 s.

**Cause.** The tap estimates tokens, and the time that they take, from bytes.

**Fix.** Both estimates leave out notes and echoes, and the count is capped at the task's limit for each choice that has begun.

**Cost.** An echo's size is taken from the request, which is a little larger, so a cut stream's bill errs in the client's favour.

**Test.** `TestAScheduleBillsNeitherNotesNorEchoes` and `TestAnEchoTakesNoTime`.
