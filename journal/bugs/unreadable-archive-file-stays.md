# A bundle in the archive that could not be read was never written again

**Found by** an independent test of the operator's tools.

**How it showed.** After 70 epochs of read errors there was no second copy.

**Cause.** An unjudged file kept its place. Fifty such files would also have used up every pass's checks.

**Fix.** After a minute it counts as unsound. Files that cannot be judged take turns, with checks of their own.

**Cost.** None.

**Test.** `TestAFileThatStaysUnreadableIsWrittenAgainBehindManyThatCannotBeChecked`.
