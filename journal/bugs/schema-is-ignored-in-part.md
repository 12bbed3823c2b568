# Answers broke their strict schemas

**Found by** an independent test of engines and fleets.

**How it showed.** On llama.cpp, 11 of 11 answers broke `\d`, a number's bounds or `multipleOf`, and said `stop`.

**Cause.** Engines silently leave out of the grammar what they cannot compile.

**Fix.** The gateway validates an answer that the model has ended against its response format, and a call against its strict tool. One that fails gets `rejected_by_engine`. Refusing those keywords at once would have refused most of Pydantic's schemas, which real models mostly obey.

**Cost.** A schema is compiled for each such answer. A stream has given its text before the error. Schemas over 128 KiB, those that are not valid, and checks of over 200,000 steps are skipped.

**Test.** `TestAnAnswerThatBreaksItsSchemaDoesNotPassAsComplete`.
