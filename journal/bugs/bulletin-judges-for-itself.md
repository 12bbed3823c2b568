# The operator was told of no violation, or of the wrong one

**Found by.** An independent test of the operator's tools.

**How it showed.** The operator's `standing` said "NO VIOLATION SO FAR" under a successor that carried 30, and for ever after one old bundle was lost. It blamed failed idle work on the answers.

**Cause.** The command made its own claims from one sum of verdicts, and the office posted nothing while its reading had a hole.

**Fix.** Package `standing` has both ends of the bulletin, and sorts failures as it does for the office. A hole is counted, and stops nothing. `status` reports an old bulletin. See [one judgement](../one-judgement.md).

**Test.** `TestEveryViewOfOneSitePrintsTheOneJudgement`, in the console, and `TestEveryViewOfSeveralSitesPrintsTheOneJudgement`, in `test/sites`.
