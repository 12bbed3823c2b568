# A gateway served from a server that had been given other weights

**Found by** an attack on the engines. The guide only warned of it.

**How it showed.** The server was restarted with new weights while its gateway was paused, or behind a proxy that hid the restart. Every later answer was a mismatch.

**Cause.** A gateway asked for the known answers again only after a failed poll or a failed exchange.

**Fix.** A check counts only while the polls since then have had no gap of a second. After a gap, no exchange is sent, and no answer's first event is taken in, until the server has passed [the whole check](server-right-only-while-idle.md) again. While gaps come with no steady polls between, one known answer mostly takes its place.
A gateway also asks for one every 5 to 60 seconds, which ends a change that left no gap.

Our first version had two faults. An unstreamed answer that outlasted its profile's pool waited for a check that nobody made, and exchanges that waited did not count towards their server's load.
An independent test found three more. After a gap, one known answer let in a server that had been restarted with `--kv-unified`. A server that took 0.25 s over each status request served nothing, since a gap voided every check that it overlapped. And a drained server's unstreamed answers were refused, since it was confirmed only at their end, when it no longer listened. An answer now goes on if nobody listens, [unless another server may have taken its place](drain-excused-a-replaced-server.md).

**Cost.** Each gateway takes about 1% of one slot's time, or more if a known answer takes over 0.6 s. While a server is slow to report its status, each answer's start waits for a known answer. [A change with no gap](server-wrong-between-checks.md) gives mismatches until the next one.

**Test.** `TestNoAnswerComesFromAServerThatGotOtherWeightsUnseen` and `TestAServerThatChangesWithNoGapSoonLeavesService`. For those faults, `TestAGapThatFollowsSteadyPollsIsVettedHoweverLateTheLastVet`, `TestAServerIsVettedAgainAfterAGap`, `TestAnAnswerThatOutlastsItsPoolIsStillPassedOn`, `TestAServerThatIsSlowToReportItsStatusStillServes`, `TestAnUnstreamedAnswerOfAServerThatIsDrainedIsPassedOn` and `TestAnExchangeThatWaitsForAKnownAnswerCountsAsRunning`.
