# A false answer that was drawn by credit left the answers claim holding

**Found by** an independent test of suspected wrong answers.

**How it showed.** Three checkers voted that an answer's text differed, and the claim said that no mismatch was found.

**Cause.** The claim counted only samples by request and by byte.

**Fix.** A reader counts the failed samples by credit that fell in answers, and those violate both claims.

**Cost.** A cached count of an epoch with such failures is verified again, once.

**Test.** `TestAFailedAnswerThatWasDrawnByCreditViolatesTheAnswersClaim`, in `standing`.
