# A deleted note came back when its form was sent again

**Found by** a check of [the deletion of notes](note-cannot-be-deleted.md).

**How it showed.** A note was deleted, a browser sent its form again, and the text was back on the console.

**Cause.** A repeat was known only by comparing it with the first note, which was gone.

**Fix.** A deletion carries an encrypted hash of the note's id, subject, author and text. The office refuses a note with that hash, and says why. If another office saves one before it has read the deletion, no office shows it.
The same form with corrected text is a new note, and so is the same text in a new form.

The id alone would have refused the correction. And the hash could not go in an ordinary note, which is taken from one replica even under a replaced key. That key could then have hidden any note.

**Cost.** The office's key can confirm a guess of a deleted text, if a program gave it an id that can be guessed too. A note with no id is new whenever it is sent.
A repeat that a second office saved stays at the replicas, encrypted.

**Test.** `TestADeletedNoteStaysAwayWhenItsFormIsSentAgain`, in `internal/office/cases`.
