# Restored replicas lost confirmed records

**Found by** an independent test of the known limits.

**How it showed.** After every replica's storage went back by 1.5 s, 40 of 40 confirmed answers read `missing`, and the links served on.

**Cause.** A tap dropped each record once the replicas had it, so nobody had another copy until the seal.

**Fix.** Taps [keep their records until they are sealed](../taking-records-back.md), and send them again to a replica that lacks them.

**Cost.** A tap writes each batch to a file, and syncs that once a second. After a cold start, an absent tap's lane stays open for up to a day.

**Test.** `TestTapsGiveBackTheRecordsThatRestoredReplicasLack`. `TestRecordsThatOnlyATapRemembersGiveAFindingAndANewLane` now makes that file unreadable, and checks the same as before.
