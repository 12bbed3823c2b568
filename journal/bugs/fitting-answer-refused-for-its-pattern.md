# Answers that fitted a strict schema got 400

**Found by** an independent test of clients.

**How it showed.** A pattern that listed 500 codes refused every answer. So did `\s` beside a no-break space, an escaped surrogate pair, and a type such as `any`.

**Cause.** Patterns were limited to 4 KiB, and Go reads those escapes otherwise than ECMAScript. An unknown type matched nothing.

**Fix.** The limit is 16 KiB, the escapes are rewritten, and an unknown type matches anything.

**Cost.** The dearest pattern can take four times as long. A strict schema with a longer one still refuses its answers.

**Test.** `TestAStrictSchemaPassesWhatFitsItsPatternInECMAScript`.
