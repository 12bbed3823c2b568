# Deleting a note hid another

**Found by** an independent test of the office.

**How it showed.** Within 30 s an inspector wrote a note, a second, and the first one's words again. Deleting the second hid the third, and deleting the first then destroyed it.

**Cause.** A note is a repeat if it is like its author's last, and a deleted note no longer counted as that.

**Fix.** A deletion's encrypted record also has the deleted note's author and time, so that note keeps its place. Going by ids alone would have left notes without one as they were.

**Cost.** The office's key can still read who wrote a deleted note.

**Test.** `TestDeletingANoteDoesNotMakeRepeatsOfItsNeighbours`, in `internal/office/cases`.
