# The test of a backlog could hang a replay that nothing ended

**Found by** a run of `test/checkers` under the race detector.

**How it showed.** `TestWithTwoCheckersAwayVerdictsWaitAndTheBacklogDrains` gave up waiting for votes.

**Cause.** The test's own. It holds a checker's tenth replay until that checker restarts, and restarted it at its first vote. With one thread a replayer has four slots, so that vote could come first. The tenth replay then began after the restart, and was held for ever.

**Fix.** The restart also waits for the tenth replay. So it now always interrupts one, and every check is as it was.

**Cost.** None.

**Test.** The same, with `GOMAXPROCS=1`.
