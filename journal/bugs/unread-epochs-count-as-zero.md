# An epoch that was not read counted as one with no traffic

**Found by.** A check of recorded histories, and then a test that cut a reading short.

**How it showed.** `standing` gave 0 unended answers for 12, in epochs that it said it covered. A test written for the fix showed worse: a lost bundle had no credit, so an honest site was graded `over-budget`.

**Cause.** A reader's placeholder for such an epoch has zeros, and every sum took them for counts.

**Fix.** The answers' figures end before the first such epoch, `bad_share` is 1, and `unread_epochs` says why. Its account of compute can give no finding. Lists of epochs and sites say that it cannot be read. See [one judgement](../one-judgement.md).

**Test.** `TestTheFiguresEndBeforeAnEpochThatWasNotRead` and `TestMissingEvidenceDoesNotLookLikeTraining`, in `standing`.
