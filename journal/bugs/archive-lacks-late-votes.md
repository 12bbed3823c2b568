# The office's archive lacked votes that missed their bundle

**Found by** a reading of the limits.

**How it showed.** A slow checker's third vote was in no file, so it was lost with the replicas.

**Cause.** The archive had only each epoch's certified bundle.

**Fix.** The archiver follows each replica's list of late votes, and writes a majority's fuller bundle beside the first, with its number of votes in its name.

**Cost.** One more copy of such a bundle. The wait before each further copy doubles, so a checker that gives its votes one at a time causes about 25 in a year of the office's running.

**Test.** `TestVotesThatMissTheirBundleReachTheOfficesArchive`, in `test/promises`.
