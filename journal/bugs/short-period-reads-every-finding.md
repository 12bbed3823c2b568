# Reading a short period verifies every finding

This bug is open. It costs time, and gives no wrong answer.

**Found by** a review of what the documents called limits.

**How it shows.** A reading of the last second verified an outage of many epochs before.

**Cause.** Replicas list incidents from a cursor, and not by period.

**The attempt.** We had the coverage claim leave out findings that are dated before its period, as it must if they are not read. Three tests in `standing` failed, two with false greens: `TestAConcealmentCannotBeDatedBeforeTheInspectionBegan` and `TestABypassThatMayStillGoOnKeepsLaterPeriodsFromHolding`.

Skipping only old outages was not built. The rules for earlier bypasses and for restarts read old findings of other kinds too, so each would need a summary that a liar cannot falsify.

**Test.** `TestAShortPeriodIsReadWithoutOldOutages` is expected to fail.
