# Repair did not see a shared segment's end mark in another file

**Found by** reading, before any release.

**Cause.** To read recipes faster, a vault looked for a shared segment only in the files that had its block. Repair asks the same function whether the end mark is there, and that can be in the next file.
On an earlier ring, repair would then write the mark again whenever a peer listed it. Nothing was lost.

**Fix.** Files with the mark are searched too.

**Test.** `TestASharedSegmentsEndMarkCountsInALaterFile`.
