# A note could not be deleted, though it held a user's text

**Found by** a reading of the journal.

**How it showed.** Text that an inspector had pasted by mistake stayed on the console, and at every replica, for good.

**Cause.** Notes were a set that only grew.

**Fix.** A signed deletion takes the note's place under the same key, so copying spreads it and no backup undoes it. It also takes the repeats that the note hides, and leaves one that says who deleted it. At first it took every note with the same words, until an independent test lost one so. The office takes a deletion by a replaced key only from two replicas.

A key for each note, to be destroyed, would have to be stored somewhere that outlives the office's disk, and so has the same problem.

**Cost.** Whoever has the office's token or present key can delete notes. The ciphertext stays in a replica's file until that is next rewritten, and in its backups.

**Test.** `TestADeletedNoteLeavesEveryReplicaAndNoBackupBringsItBack`, `TestDeletingANoteTakesOnlyTheRepeatsThatItHides` and `TestAReplacedKeyAndOneReplicaCannotDeleteANote`, in `internal/office/cases`, and a step of `TestTheFormsRecordWhatTheInspectorMeant`.
