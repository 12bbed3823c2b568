# At the limit on notes, none could be deleted

**Found by** a check of [the deletion of notes](note-cannot-be-deleted.md).

**How it showed.** Replicas that hold 20,000 notes refuse another, and so refused every deletion.

**Cause.** Deleting began by saving a new note, which said who had done it.

**Fix.** That record is inside the deletion, which takes the note's own place. It is also one write now, so no record can tell of a deletion that then failed.

Room above the limit would not have done, since a replica cannot tell such a record from any other note.

**Cost.** A deletion has one more field. No release had the earlier form. Deleting frees no place.

**Test.** `TestANoteCanBeDeletedThoughTheReplicasTakeNoMore`, in `internal/office/cases`.
