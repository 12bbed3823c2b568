# `explain` sent a request that may crash engines to one with clients

**Found by** a reading of the command.

**How it showed.** For a sample that was `not-replayable`, or pending for the same reason, it replayed the request on the server that had answered it.

**Cause.** It did that for every verdict but a match.

**Fix.** Those two are replayed only on a server that `--engine` names.

**Cost.** The operator must name one.

**Test.** `TestARequestThatMayHaveStoppedTheCheckersEnginesIsNotSentToAServingOne`.
