# The console's download lacked the report's SHA-256

**Found by** an independent test of the office.

**How it showed.** An epoch whose page had been opened before it was archived was later downloaded with another hash, in about half of the tries.

**Cause.** The console kept its copy until the count of votes rose.

**Fix.** Once an epoch's summary has a hash, the console serves only bytes that have it.

**Cost.** None.

**Test.** `TestLookingAtAnEpochEarlyDoesNotSpoilItsDownload`.
