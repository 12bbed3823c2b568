# An old epoch that was damaged on every replica was lost

**Found by** reading the design of the chapters.

**Cause.** A chapter could be mended only from another replica, or from a backup.

**Fix.** Each of a chapter's files gets a second, with Reed-Solomon parity of 32 and 2. It rebuilds any one stretch of up to a 32nd of the file, or two in each column. It is tried only for a record that fails its checksum, and the result must pass that, so stale parity does no harm. A task writes it for one chapter a second, which also covers the chapters of earlier releases.

Parity after each record would have been simpler, but one bad sector would take a small record together with it.

**Cost.** 6% more disk for old epochs.

**What is left.** A file that is deleted, or mostly destroyed, on every replica still needs a backup.

**Test.** `TestAnOldEpochThatRotsOnEveryReplicaIsRebuilt`, and `TestParityRebuildsAnyShortStretchAndNeverGivesAWrongRecord`.
