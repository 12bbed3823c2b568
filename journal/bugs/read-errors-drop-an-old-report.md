# Read errors that passed lost a saved probe report

**Found by** a reading of how chapters are mended, and then a test.

**How it showed.** Three replicas had filed a late report while the fourth was away. For a few seconds, none of the three could read that chapter. Each copied it from the fourth, and deleted its own sound file. The report, which may be the one that shows a bypass, was gone without an alarm.

**Cause.** Mending needs a majority's answers before it accepts other reports than the chapter had. "I cannot read it" counted as an answer.

**Fix.** Only a proven loss does.

**Test.** `TestReadErrorsThatPassLoseNoReportOfAnOldEpoch`, in `internal/replica`.
