# A finished JSON answer was computed again, and could then fail

**Found by** an independent test of clients.

**How it showed.** The client had all of its object, waited behind another's long answer, and got an error.

**Cause.** Two tokens without text at the end were taken for text that a parser had held back. They were white space.

**Fix.** An answer to a response format is not asked for again if it ended by itself, and is whole JSON.

**Cost.** None.

**Test.** `TestAnAnswerThatIsWholeJSONIsNotComputedAgain`.
