# The check of answers refused some that fit

**Found by** an independent test of the fixes to engines.

**How it showed.** On llama.cpp, 4 of 4 fitting answers got 400, under a strict schema whose pattern looked ahead. So did a repeat of over 1,000, a multiple above 2^53, and OpenAPI's `nullable`.

**Cause.** [The check](schema-is-ignored-in-part.md) counted a pattern as broken if Go could not compile it, and rounded numbers.

**Fix.** Such a pattern goes to a backtracking matcher. Numbers are exact, and `nullable` counts.

**Cost.** [The check has limits](check-of-answers-is-unbounded.md).

**Test.** `TestAnAnswerIsJudgedByWhatItsSchemaMeans`.
