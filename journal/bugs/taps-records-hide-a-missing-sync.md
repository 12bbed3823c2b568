# The taps' records hid a replica's missing sync from the soak

**Found by** the planted bug `ack-before-sync`, which went uncaught through four blackouts.

**Cause.** The product was right. A tap [syncs its own records](taps-last-second-is-lost.md), and after a power cut it [sends again](../taking-records-back.md) whatever the replicas lack.
So a blackout loses nothing even if no replica syncs, and the soak could no longer tell whether they do.

**Fix.** The fault `forgetful-blackout` also deletes the taps' files of records, and the planted bug now meets that one. We could have planted the bug past both defences instead, but then no run on the true code would depend on the replicas' syncs.

**Cost.** One more soak of two minutes.

**Test.** `TestEveryPlantedBugIsCaught/ack-before-sync` reports P1 after the first such fault. `TestPromisesHoldThroughBlackoutsThatCostTheTapsTheirRecords` passes six of them on the true code. Both are long.
