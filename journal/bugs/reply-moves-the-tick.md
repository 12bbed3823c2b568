# A reply moved an inspector's tick from Unexplained to Explained

**Found by** an independent test of the console in a browser.

**How it showed.** The inspector signed, and 75 failures counted as explained.

**Cause.** A tick did not count as using a form, and the refresh rewrote its fields by position.

**Fix.** A form is replaced whole or not at all, and never once anything in it has been changed.

**Cost.** None.

**Test.** `TestTheFormsRecordWhatTheInspectorMeant`.
