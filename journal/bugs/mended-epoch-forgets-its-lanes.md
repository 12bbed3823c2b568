# A lost epoch that was mended still hid where its lanes had ended

**Found by** reading how a replica [goes past a lost epoch](lost-epoch-keeps-replicas-out.md).

**Cause.** It notes a lane's end when it saves the epoch's archive. Mending writes straight to the chapter's file. So after a backup had turned up, a receipt beyond such a lane's end was still called expired, and not missing.

**Fix.** Mending adds those notes, and syncs them before it writes the file.

**Test.** `TestAReplicaThatGetsALostEpochBackLearnsWhereItsLanesEnded`.
