# A pasted note was cut without a word

**Found by** an independent test of the console in a browser.

**How it showed.** Only the first 1,000 characters were saved.

**Cause.** The box had `maxlength`, to which browsers cut what is pasted.

**Fix.** The boxes have no such limit. The office refuses a longer text, says how long it is, and shows all of it again.

**Cost.** None.

**Test.** `TestTheFormsRecordWhatTheInspectorMeant`.
