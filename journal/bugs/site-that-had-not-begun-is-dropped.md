# A site whose record began after a period dropped out of it

**Found by** an independent test of many sites.

**How it showed.** A site with clocks ten minutes ahead cheated, and the dated period passed without it. So did time in which a site of the roster served with no audit.

**Cause.** The record alone said whether a site had begun. Clocks were compared only for periods that ran until now.

**Fix.** The roster must also say that it joined later. Over a minute between joining and the first epoch is unconfirmed. Running sites' clocks are compared for every period.

**Cost.** A site that was added long before its audit began leaves that time unconfirmed, also in rosters that exist.

**Test.** `TestASiteOfTheRosterIsNotLeftOutBecauseItsRecordBeginsLater`.
