# A note that was sent again showed twice

**Found by** an independent test of an inspector's work, and in a browser.

**How it showed.** Two inspectors resent after a 503. Another did so after more than 30 s, as the page had told them to.

**Cause.** A note was compared only with the one just before, and only for 30 s.

**Fix.** Each form has an id, which the API also takes. Without one, a note is compared with its own author's last.

**Cost.** Notes have version 3. Older ones still open.

**Test.** `TestANoteShowsOnceHoweverItIsSentAgain` and `TestTheFormsRecordWhatTheInspectorMeant`.
