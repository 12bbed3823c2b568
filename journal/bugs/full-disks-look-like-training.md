# Disks that other files filled gave findings of training

**Found by** a review, and then an independent test of the standing.

**How it showed.** Other files filled the vaults' disks for 20 s, and an honest site got four findings.

**Cause.** Idle work stops, and we had [refused an excuse](waiting-seal-gave-findings-of-training.md) because any cheat could claim it.

**Fix.** From level 2, time in which no link can serve is [excused like an outage of every tap](../lost-time.md#full-disks), and costs the same. Taps admit nothing meanwhile.

**Test.** `TestASiteThatCannotServeAtAllIsChargedForTheOutageAndNotForTraining`, `TestOnlyTimeInWhichNoLinkCanHaveServedIsExcused` and `TestAGatewayCannotServeInTimeThatCountsAsUnserved`.
