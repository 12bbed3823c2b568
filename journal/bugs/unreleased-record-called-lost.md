# A record that no client had got was reported as lost

**Found by** an independent test of restores under load.

**How it showed.** A tap lost power, and then the replicas' disks went back. The tap sent again every record that it had released, so every answer was sealed. Yet the epoch got `records-lost`, and its coverage was unconfirmed.

**Cause.** A [bookmark](../bookmarks.md) named all that its replica had synced. The tap syncs its own copy beside the replicas, so they can be a batch ahead of it. The tap releases no text of that batch, and a power cut takes it from the tap's disk.

**Fix.** Each batch says how far the tap may have released the lane, and a replica syncs that word with the records. A bookmark names only so many. The word is at most one heartbeat old, which is 250 ms. A replica that catches up takes it from its sources.

| Other option | Why not |
|---|---|
| The tap syncs before it sends | Every answer would wait for two syncs in a row |
| The tap shows that its disk is current | It cannot. A disk that lost power just before a sync is the same as one that was restored to that moment |
| Keep the word in memory only | A replica's restart would then forget it, and its next bookmark would name nothing of a dead tap's lane |

A tap that understates the word can hide a loss, but such a tap could as well release text with no record. One that overstates it gets the old behaviour.

**Test.** `TestRecordsThatATapNeverReleasedAreNotReportedAsLost` failed without it. `TestRestoringEveryReplicaAndTapByTwoSecondsGivesAFinding` guards the other side.

## What stays a limit

**The last second.** Compare two histories. In one, the replicas and the tap lose power at some moment. In the other they run on for a little, release an answer, and are then restored to that moment. Their disks are the same in both. So only another node that heard of the answer can tell them apart, and the first history must give no finding.
To close the window, every release would have to wait until an office or a checker had synced word of it. That puts a third sync on each answer's path, and stops all service while those nodes are down, which they may be today. It would also only move the limit, to a restore that includes that node. More frequent bookmarks shorten the window, and never close it.

**The records themselves.** If the disks of the tap and of most replicas go back, no copy is left, and those receipts read `missing`, which is true. The replicas could stop for good, but that would end the accord and bring nothing back. They go on, and the finding keeps that epoch from passing.
