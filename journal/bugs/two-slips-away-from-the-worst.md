# A parser's panic would end the tap, and one wrong call would release text early

**Found by** a review of the design.

**How it showed.** Neither was seen.

**Cause.** Nothing in the tap recovered from a panic, so one bad request would have ended each tap that it was tried on. `handOver` took a nil error for proof of a commit.

**Fix.** A panic in a parser fails its request with 500, and counts in `tapseal_http_parser_panics_total`. `handOver` asks the lane's writer itself.

**Test.** `TestAPanicInAParserFailsOnlyItsRequest`, `TestTextThatIsHandedOverBeforeItsCommitIsNotSent`.
