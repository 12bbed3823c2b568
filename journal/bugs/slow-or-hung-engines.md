# Gateways took slow engines for hung ones, and hung ones for slow

**Found by** independent tests of fleets and streams.

**How it showed.** At 30 tokens a second, a bad request got 429 in place of 400. So did a good one, behind a long prompt for the server's other model. A frozen server held a short request for 17 timeouts, and one whose model hung had none of its answers resumed.

**Cause.** All known answers had to come within five seconds. Each name had its own queue. Time to read a prompt was given to a server that answered nothing at all. And only a server that had left service counted as lost.

**Fix.** One known answer settles a recheck, which waits while its tokens come. Queues are by URL. A server that has left its polls unanswered for a whole timeout gets no more time. A begun answer moves if both it and the recheck time out.

**Cost.** A server that answers polls while its model hangs still gets the time for any long prompts, since it looks like one that is reading them.

**Test.** `TestASlowServerThatFailsARequestAndThenAnswersHasRejectedIt`, `TestAServersModelsShareItsQueue`, `TestAFrozenServerGetsNoTimeToReadALongPrompt` and `TestAnAnswerIsResumedIfItsServersModelHangs`.
