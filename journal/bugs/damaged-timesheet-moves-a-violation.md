# One damaged timesheet put a violation into a clean period

**Found by** an independent test of many sites.

**How it showed.** One damaged byte in the kept file made a destroyed site's clean period not compliant.

**Cause.** The timeline ended at the first missing timesheet, and every later epoch fell in any period.

**Fix.** An epoch with no timesheet is dated by its seal, both in a kept file and in a reading without a majority.

**Cost.** None.

**Test.** `TestDamagedTimesheetsMoveNoViolationIntoACleanPeriod` and `TestWithoutAMajorityAViolationFallsOnlyInItsOwnPeriod`.
