# Figures seemed to disagree

**Found by** an independent test of the console in a browser.

**How it showed.** "At most 12% of the traffic could be bad: 46 requests", of 1,137. "168 random samples" stood above "24 of 60".

**Cause.** Shares did not say what they were of, nor counts what they included.

**Fix.** Each amount comes with its whole, padded bytes are called so, and the count of failures says how many were follow-ups.

**Cost.** Longer sentences.

**Test.** `TestTheFormsRecordWhatTheInspectorMeant` and `TestTheCountOfFailuresSaysHowManyWereFollowUps`.
