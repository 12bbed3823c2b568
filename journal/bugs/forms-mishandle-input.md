# The console's forms mishandled wrong or repeated input

**Found by** an independent test of the console in a browser.

**How it showed.** Reversed dates replaced the report's form. A case with nothing ticked left no boxes. A question could be empty, and two open forms made two cases.

**Cause.** A refused form was rebuilt from what was sent, and a question was checked only against its twin.

**Fix.** The forms come back whole. One that has no words, or whose failures another case has taken up meanwhile, is refused.

**Cost.** The API and the command still allow both, as documented. Two offices can still each open a case in the same moment.

**Test.** `TestTheFormsRecordWhatTheInspectorMeant`.
