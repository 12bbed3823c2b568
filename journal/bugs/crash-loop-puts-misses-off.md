# One tap's crash loop put the misses off for ever

**Found by** an independent test of the core.

**How it showed.** With samples lost, and one tap of three restarting every 3 s, no challenge ended, and every link stopped.

**Cause.** Each restart took 5 s off the vaults' silence, with no bound.

**Fix.** While another tap offers the draw, one tap takes off at most a minute between two openings. A miss still needs a vault's word that it has given up.

**Cost.** None.

**Test.** `TestATapInACrashLoopPutsOffALapseOnlyIfThereIsNoOther`.
