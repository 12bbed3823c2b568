# A compliant standing advised "Ask the operator why", and did not say about what

**Cause.** The summary takes the advice of the first warning. The console lists that warning below, but `tapseal standing`
prints only the summary.

**Fix.** Such advice begins with the warning.

**Test.** `TestAdviceAboutAWarningSaysWhatHappened`.
