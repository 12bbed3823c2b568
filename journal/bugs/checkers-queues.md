# Checkers gave up too soon, never, or worked only on closed epochs

**Found by** an independent test of the verdicts.

**How it showed.** A cheat's samples were given up just as mended replayers connected. Replays that kept timing out were never given up. A checker that was a fifth too slow landed one vote in 155.

**Cause.** A replayer connects before it has vetted its engine, which counted as a failure. New failures always went before old ones. Nothing cancelled a replay whose epoch was archived.

**Fix.** A lacking profile ends a challenge only once replayers have been there for a while. Replays whose term is over are retried first, and after two terms one more failure ends them. Replays of archived epochs are cancelled.

A cheat that floods the retries can thus have a very slow replay given up after two terms, with less than the longest timeout. It still counts as bad.

**Cost.** None.

**Test.** `TestNothingIsGivenUpForALackingProfileJustAsAReplayerConnects`, `TestAReplayWhoseTermIsOverComesBeforeNewFailures` and `TestACheckerThatFallsBehindDropsTheReplaysOfArchivedEpochs`.
