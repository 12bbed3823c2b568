# A replica with a full disk logged an honest one as a liar

**Found by** an independent test of suspected wrong answers.

**How it showed.** It logged `refusing to endorse a proposal` at each seal, with the honest sealer's name. The guide says to replace the key and host of a replica that is named so.

**Cause.** The line was written for every failure to endorse, also when this replica could not fetch or hold the data.

**Fix.** Such failures have a line of their own, which names nobody.

**Cost.** None.

**Test.** `TestAFullReplicaNamesNoLiar`.
