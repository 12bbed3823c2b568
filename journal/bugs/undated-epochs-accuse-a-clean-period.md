# Epochs with no date fell in every period

**Found by** independent tests of cases and of several sites.

**How it showed.** With two replicas down, or one damaged timesheet, a clean period was not compliant, for later mismatches.

**Cause.** A period whose end was beyond the timesheets that had been read was taken to be still going on.

**Fix.** An epoch with no timesheet is in no period whose dates could leave it out. The period is then unconfirmed, and says which epochs it lacks.

**Cost.** None.

**Test.** `TestAnEpochWithNoDateIsInNoDatedPeriod`, in `standing`.
