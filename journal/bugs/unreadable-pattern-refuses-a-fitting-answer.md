# A pattern that Go cannot compile refuses an answer that fits (open)

**Found by** an independent test of the fixes to engines.

**How it showed.** On llama.cpp, 4 of 4 fitting answers got 400, under a strict schema whose pattern looked ahead. c5d421db served them.

**Cause.** [The check of answers](schema-is-ignored-in-part.md) counts such a pattern as broken, since the server ignores it.

**Fix.** None yet: a backtracking matcher with a budget could decide. The check stays, because a wrong answer is worse than a refusal.

**Test.** None yet.
