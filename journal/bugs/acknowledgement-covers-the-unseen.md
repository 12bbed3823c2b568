# An acknowledgement covered what came while it was being typed

**Acknowledgements were replaced by [cases](../cases.md).**

**Found by** an independent check.

**How it showed.** A mismatch or an earlier finding that arrived between the loading of a page and the saving of its
note was shown as acknowledged.

**Cause.** The office counted the findings when it saved the note.

**Fix.** The form carries the counts with which it was shown, and a note covers no more. The API takes them as
`covers`.

**Test.** `TestANewCaseListsOnlyWhatItsPageShowed`.
