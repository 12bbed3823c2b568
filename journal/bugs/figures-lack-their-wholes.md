# Figures seemed to disagree

**Found by** an independent test of the console in a browser.

**How it showed.** "At most 12% of the traffic could be bad: 46 requests", of 1,137. "168 random samples" stood above "24 of 60".

**Cause.** Shares did not say what they were of, nor counts what they included.

**Fix.** Each amount comes with its whole, and padded bytes are called so.

**Cost.** Longer sentences.

**Test.** `TestTheFormsRecordWhatTheInspectorMeant`.
