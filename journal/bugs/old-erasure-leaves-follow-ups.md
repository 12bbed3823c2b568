# An earlier release's erasure left its follow-ups, unsaid

**Found by** an independent test of the fixes to the vaults.

**How it showed.** Repeating `erase` after the upgrade exited with 0, and a follow-up's copy stayed.

**Cause.** An old tombstone does not name its exchange.

**Fix.** `erase` fails, and names the epochs near enough to have drawn the same exchange, until their failed samples are erased too.

**Cost.** Some of those may be of other exchanges.

**Test.** `TestAnErasureByAnEarlierReleaseNamesWhatMayBeItsFollowUps`.
