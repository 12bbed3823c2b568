# Reports left out a witness's conflict, and a successor's violations

**Found by.** An independent test of the inspectors' tools.

**How it showed.** No view of several sites mentioned a witness's conflict. Under a successor, the report of the very period of 30 violations said that the inspection had not begun, and a later one had no caution.

**Cause.** Seven callers each added cautions of their own, and none knew of a successor's count.

**Fix.** Every view gets its cautions from `recount.Judgement`. The register asks each site's offices, and each console asks the other offices. See [one judgement](../one-judgement.md).

**Test.** `TestAWitnessesConflictAtOneSiteIsInEveryViewOfAll`, in `test/sites`, `TestAPeriodFromBeforeASuccessorDoesNotDenyTheInspection`, in the console, and the two tests of every view.
