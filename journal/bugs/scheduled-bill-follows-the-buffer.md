# Under a schedule, a cut stream was billed for the wrong prompts

**Found by** an independent test of the bills.

**How it showed.** A client with 13 whole answers to 12,038 prompt tokens was billed for 2. Another had part of the answer to a prompt of 3, and was billed for 2,560.

**Cause.** Each release stated the count of all that the tap had buffered, apart from the piece that completes the answer. And one piece could have the answers to many prompts, with one count.

**Fix.** The tap notes where in the text each count begins, and states it once a byte from there is released. Under a schedule, a gateway gives each prompt's answers pieces of their own.

**Cost.** Under a schedule, a stream with several prompts takes at least a frame for each, which is up to 20 ms. Behind a gateway of an earlier release, a count can still come early, by at most one piece.

**Test.** `TestAReleaseStatesJustThePromptsWhoseAnswersHaveBegun` and `TestUnderAScheduleNoPieceHasTheAnswersToTwoPrompts`.
