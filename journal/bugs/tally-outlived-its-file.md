# `fsck` called a repaired vault damaged

**Found by** the gate, once, under the race detector.

**How it showed.** A running vault's folder was removed. After repair, a tally without its file still said that shards were gone.

**Cause.** The next tick made the folder again, and wrote the tally of the active file into it. Nothing removed the tally of a file that was found missing.

**Fix.** The tally goes when the scrub finds its file missing. A first guard, to write none for a missing file, left the case in which the file goes afterwards.

**Cost.** None.

**Test.** `TestATallyGoesOnceTheLossOfItsFileIsNoticed` has both orders.
