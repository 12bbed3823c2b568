# An epoch got a second root though a node remembered the first

**Found by** an independent test of the known limits.

**How it showed.** Everything was restored but one office, checker or vault, which started late. The replicas sealed the epoch again.

**Cause.** After a cold start they went on with two inspectors' word, and most vaults'. Nothing showed whether those were restored too.

**Fix.** A reminder says whether its process has been answered by a majority that was in no doubt, and has not been paused since. Two parties' such processes are enough. Otherwise nothing is sealed until every office, checker, tap and vault has been heard, and `/readyz` names the silent ones. One whose disk is lost is heard once it starts empty.

No design has both safety and service here: a restore of all but one node looks just like a power cut after which that node stays dead.

**Cost.** After a power cut of everything, one absent node stops the seals, and then the links. The operator's nodes are given up after a day, or it could put off the audit of its last epoch for ever. A vault that returns after that day is still not compared with the new roots. Two running parties that were both cut off for the lost seal still pass for witnesses.

**Test.** `TestNoEpochIsSealedAgainWhileTheOneNodeThatRemembersIsAway` and `TestANodeThatStartsEmptyEndsTheWaitAfterAPowerCut`.
