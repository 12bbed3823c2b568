# Three kinds of amendment stopped or throttled the links after "Nothing stops"

**Found by** an independent test of a deployed site.

**How it showed.** Taking the racks out while one was down gave 503. So did new keys for a replica, the office and two checkers. A longer epoch gave 429 to two thirds of the traffic.

**Cause.** The vaults' guard ran only if one was added. Nothing asked whether seals could go on, or compared the volume for each second.

**Fix.** The first two are refused without `--force`: the guard judges every change of ring. The third may be meant, so both parties are told by how much the volume falls.

**Cost.** None.

**Test.** `TestRacksAreNotTakenOutWhileOneIsDown`, `TestAnAmendmentMayNotStopTheSeals`, `TestALongerEpochWithTheSameVolumeIsSaidToRefuseTraffic`.
