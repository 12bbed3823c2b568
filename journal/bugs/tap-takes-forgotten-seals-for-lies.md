# A tap took forgotten seals for lies

**Found by** an independent test of [dated lanes](../dated-lanes.md), in half of its runs. No release had it.

**How it showed.** The fourth replica returned with two or more seals that the others had lost. Every tap logged `serving no more`, showed an honest seal as proof of a lying replica, and refused requests until the next seal. Nothing was lost.

**Cause.** The tap expected its records in the second seal after the last that the three knew. The forgotten seals have those numbers.

**Fix.** A seal that is [older than a dated lane](../dated-lanes.md#the-taps-own-check) does not count for it.

**Test.** "Seals that are older than a dated lane break no promise" (a test that has since gone) failed without it.
