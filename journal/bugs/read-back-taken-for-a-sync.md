# A chapter counted as filled after a failed sync

**Found by** an independent test of the replicas.

**How it showed.** A new disk's sync of a file of bundles failed once. The chapter was noted as filled with no other sync, and a power cut left the file empty.

**Cause.** The next pass read the records from the page cache, and took them to be durable.

**Fix.** A record that can be read is written and synced again, unless this process has synced the file since its last write, or the chapter was already noted as filled.

**Cost.** A restart writes a half-filled chapter once more.

**Test.** `TestBundlesThatCanBeReadAreNotTakenToBeDurable`.
