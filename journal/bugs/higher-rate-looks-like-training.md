# Raising the rate gave a finding in the epoch before

**Found by** an independent test of administration.

**How it showed.** Two accelerators became one that was twice as fast, and the epoch before had 55% unexplained.

**Cause.** A tap cannot know in which epoch a record will fall, so it credits at the higher rate. The account compared that with the old capacity.

**Fix.** Taps count what they withhold. A reader adds it back, up to the ratio of that epoch's rate to the next one's, and widens the bound on bad credit by that ratio. Nothing is excused, so a cheat gains nothing.

**Cost.** Two counters. A lowered rate still credits too little until the tap has verified the seal, which takes about a second.

**Test.** `TestTheEpochBeforeAHigherRateIsJudgedAtItsOwn`, in `test/cheats`, where a trainer must show with its true share.
