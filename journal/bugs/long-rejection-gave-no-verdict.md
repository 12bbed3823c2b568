# A false answer got no verdict if the engine's rejection was over 16 MiB

**Found by** an independent test of the clients.

**How it showed.** The operator answered a request whose schema vLLM rejects, quoting it at six bytes a character. The challenges stayed pending, and the checkers were called overdue.

**Cause.** An error that was too long to read counted as a failure of the engine.

**Fix.** Such an error is judged by the start of its message.

**Cost.** None.

**Test.** `TestARejectionIsUnderstoodHoweverMuchItQuotes`.
