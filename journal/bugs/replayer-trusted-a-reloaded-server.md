# A replayer trusted a server that had been given other weights, or had gone

**Found by** an independent test of the engines.

**How it showed.** After the parties went back to old weights, the operator served the withdrawn ones under that profile, and 40 of 40 samples matched. Also, `status` said that checkers had an engine that had been off for 40 seconds.

**Cause.** A replayer asked for the known answers again only after a failure or a difference. A profile with no jobs kept its slots on a server that had since been reloaded or stopped.

**Fix.** No replay counts unless the engine gives a known answer after it. Jobs that end together share that check. A replayer with no jobs makes it every 30 seconds, or twice in `overdue` if that is sooner.

**Cost.** At most one request of 24 tokens for each replay.

**Test.** `TestNoReplayCountsFromAnEngineThatHasBeenGivenOtherWeights` and `TestAReplayerWithNoJobsNoticesThatItsEngineHasGone`. The two scripts that found this gave less than [the notice that an amendment now needs](too-little-time-to-attest.md). Copies give 36 s, and make the same checks.
