# An upgrade changed the standing of old periods

**Found by** a reading of the fixes to the claims.

**How it showed.** Periods that held under the last release became unconfirmed: one whose first epoch fell short behind an open stream, one with more work than capacity, and one that followed an overspent epoch. One that was in doubt could come to hold. Restarts whose lanes were still kept at the upgrade were never counted. And an old accord with no `crash_budget` began to excuse a crash's refusals and cut answers.

**Cause.** Only findings asked for [an epoch's rules](../rule-sets.md). The claims did not.

**Fix.** They do now. In a period with both kinds of epoch, the new ones are held to the new rules by themselves, so old ones lend them no allowance.
Kept restarts count in the first new epoch. They may have been a day apart, so they can leave coverage unconfirmed, but give no finding. No crash is excused without a `crash_budget`.

**Cost.** What the old rules passed stays passed.

**Test.** `TestAClaimThatHeldUnderEarlierRulesStillHolds`, `TestOldEpochsExcuseNoLaterWorkBeyondTheCapacity`, `TestAnUpgradeOpensNoItemInAnOldPeriod`, `TestRestartsThatWereKeptOverAnUpgradeLeaveADoubt` and `TestNoCrashIsExcusedWithoutABudgetForIt`.
