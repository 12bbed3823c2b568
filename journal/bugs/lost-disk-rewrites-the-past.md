# A disk that was lost at the upgrade rewrote the past

**Found by** an independent test of the upgrade.

**How it showed.** One replica started the new release empty. Twenty seconds in which another had once been off became a certified outage, which excused covert training.

**Cause.** A replica calls itself down for all the time of which it has no watch, and signed that for every old epoch. Two such watches make an outage.

**Fix.** A replica signs no watch of an epoch that was sealed before it started, if a majority has finished theirs.

**Cost.** None. If two of four lose their disks at that upgrade, no majority has watches, and the old epochs still read as an outage.

**Test.** `TestAReplicaThatHasLostItsWatchesMakesNoOutageOfAnothersAbsence`.
