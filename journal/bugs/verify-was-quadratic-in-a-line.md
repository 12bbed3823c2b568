# `receipt verify` took time by the square of a line's length

**Found by** an independent test of streams.

**How it showed.** One saved stream of 44 MB took 61 s.

**Cause.** The decoder gave 4 KiB a read, and the scanner searched the whole line after each.

**Fix.** Each read fills the scanner's buffer.

**Cost.** None.

**Test.** `TestALongLineIsSearchedOnlyAFewTimes`.
