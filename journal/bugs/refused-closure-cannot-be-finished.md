# A closure that met a reply could not be finished

**Found by** an independent test of the console in a browser.

**How it showed.** The page showed neither the reply nor a link, and its button was refused again.

**Cause.** The form came back with the old reply's hash.

**Fix.** The page shows the case as it now is. The form keeps its words, names the new reply, and has no tick.

**Cost.** None.

**Test.** `TestTheFormsRecordWhatTheInspectorMeant`.
