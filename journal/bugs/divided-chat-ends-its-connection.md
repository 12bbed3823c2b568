# A large unstreamed chat could end its gateway's connection

**Found by** a test that failed now and then on the fake clock, and an independent test of the APIs.

**How it showed.** A chat with two choices and log-probabilities got 503. The tap had dropped both gateways' connections, which counts against the operator.

**Cause.** Gateways divide such an answer, and taps accept a piece only if it ends with a token's log-probabilities. A gateway broke that rule in two ways. If the cut fell in a choice's first note, it cut before that note, and so after the end of the choice before. That depends on the text, which is random. And if the client left, or the vaults filled, while a piece waited for its flush, that piece got the ending too.

**Fix.** The cut is after the last whole note. An ending that is not complete replaces the piece that waits, which no client would get.

**Cost.** None.

**Test.** `TestLogProbabilitiesAreDividedValidlyWhereverAChoiceEnds` and `TestADividedAnswerEndsValidlyWhileAPieceWaitsForItsFlush`.
