# A seed of -1 gave the same answer each time

**Found by** an independent test of the APIs.

**How it showed.** Eight requests gave eight answers from the engine, and one through a link.

**Cause.** Engines read -1 as no seed, and the tap took it for one.

**Fix.** The tap chooses the seed.

**Cost.** None.

**Test.** `TestASeedOfMinusOneIsNoSeed`.
