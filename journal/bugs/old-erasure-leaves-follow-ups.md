# An earlier release's erasure leaves its follow-ups (open)

**Found by** an independent test of the fixes to the vaults.

**How it showed.** Repeating `erase` after the upgrade exited with 0, and a follow-up's copy stayed.

**Cause.** An old tombstone does not name its exchange.

**Fix.** None has been tried. The name cannot be recovered, so `erase` should say so and fail.

**Test.** `TestAnErasureByAnEarlierReleaseCoversItsFollowUps` is expected to fail.
