# A backup of a chapter was ignored after one late report

**Found by** an independent test of the replicas.

**How it showed.** A late probe report renamed a chapter's file after it was backed up. When every replica lost the file, the backup was never read, and 256 epochs stayed lost.

**Cause.** A file's name has the hash of its reports, and mending opened only the present name. For the same reason [a liar could name the file](liar-names-a-lost-chapter.md).

**Fix.** Mending reads every `.facts` file of the same epochs, verifies its facts, and joins them with all that the other replicas give. So an old version never passes for the chapter while any replica has more. If the result is not the chapter that was noted, the log says that reports may be missing.

Parity inside a chapter was not built. Damage costs only the epochs that it touches, so it must hit the same epoch on every replica, and parity in the same file would not survive that file's deletion.

**Cost.** None.

**Test.** `TestABackupFromBeforeALateReportRestoresItsChapter`, `TestABackupTakesNoLateReportFromTheOtherReplicas` and `TestALiarCannotNameALostChaptersFile`.
