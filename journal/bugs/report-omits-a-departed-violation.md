# A report did not warn of a departed site's violation

**Found by** an independent test of many sites.

**How it showed.** The warning about violations outside the period went away with the site.

**Cause.** The report visited only the period's sites.

**Fix.** It also names each other site that has one.

**Cost.** None.

**Test.** `TestAPeriodAfterASitesLastEpochLacksItButWarnsOfItsViolation`.
