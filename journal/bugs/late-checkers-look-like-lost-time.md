# Checkers that heard late of two seals left coverage unconfirmed

**Found by** an independent reading of the fixes.

**How it showed.** In a unit test, the standing said that an outage might be missing.

**Cause.** A checker's longer wait for one epoch was set only against the next epoch.

**Fix.** It is set against all the later epochs of the period. Differences under a second are left out, since drift adds up. So is a checker's last report, which may be of part of an epoch.

**Cost.** None. Time that is really lost is never made up. If two checkers stay late until the period ends, its own evidence cannot tell the two apart, and the doubt stays.

**Test.** `TestCheckersThatHearLateOfSeveralSealsLeaveNoDoubtOnceTheyCatchUp`.
