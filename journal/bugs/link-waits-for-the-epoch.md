# With 150 taps, a link that restarted stayed down until the epoch ended

**Found by** an independent test of gaps.

**How it showed.** Ten of 150 taps were restarted 24 times. They then got no lane, and no seal came early.

**Cause.** Claims were refused at 384 open lanes, but an early seal needs 256 that have ended, and live lanes took up the difference. With some hundreds of taps, their shares could also outgrow a seal.

**Fix.** The limit is 256 more than the number of taps, with 64 to spare for lanes that are not yet fenced, and the taps' shares shrink to match. Never more than 784 lanes are open, and an accord may have at most 256 taps.

**Cost.** An accord with more taps is refused.

**Test.** `TestAFewLinksThatFlapAmongManyNeverWaitForALane`, in `internal/replica/rules`.
