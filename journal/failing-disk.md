# A tap whose disk is failing

**The problem.** A tap syncs its own copy of each batch while the replicas do, and text waits for both. With syncs of 200 ms, a record waited for the sync under way and then for its own, and the first token's p99 was 475 ms. The tap stopped waiting only once a record had waited 500 ms, and it told nobody.

The copy matters only if most replicas' disks go back. So waiting for a failing disk costs every client much, and protects little. But an operator who can make the disk slow, cut the tap's power and restore the replicas would lose answers with no trace.

| Option | Outcome |
|---|---|
| Lower the 500 ms, and tell nobody | Not built. The last [bookmark](bookmarks.md) is up to a second old, so the tap's disk usually has all that it names, and the answers after it vanish in silence. The test below shows that, with the rule taken out |
| Note the mark on the tap's own disk first | Not built. That takes a sync, which is what is failing |
| Mark the disk when a *record* has waited long | Not built. With syncs of 100 ms a record waits up to 200, so the same disk would count as failing under load and as sound when quiet |
| **Mark it when one write and sync take over 120 ms, say so in each batch, and have bookmarks repeat it** | Chosen |

The mark ends with the first save that is quick. 120 ms is as high as keeps the first affected answers within 150 ms. The tap tells the replicas before it releases anything without its disk, and each makes a bookmark at once.

**When it gives a finding.** All of these must hold, so that a slow disk alone never does.

1. A bookmark names the lane as exposed.
2. The replica's disk is older than that bookmark, and after catching up from the others it had less of the lane than the bookmark names.
3. The tap has restarted since. One that kept running has every record in memory, and sends them again.

The finding then says that answers *may* be lost, since nothing can show where the lane ended. A tap that says so falsely gains nothing unless the replicas really are restored. One that keeps quiet could as well release text with no record.

**What it costs.** A disk that stalls for 120 ms now and then leaves its tap's records with only the replicas' copies for that moment, where it took 500 ms before.

**A wrong guess.** We first compared the bookmark with the lane's size at the cold start, as the replicas note it for receipts. That note rises as the tap sends records again, which hid the loss. The size before that has its own note.

**A mistake.** The writer's own clock had come to notice a hung disk, in place of a timer in each wait. So a wait for the copy could outlast its lane, and the tap would then have stopped noting how far its later lanes were committed. Reading the code found that, and `TestNoWaitOutlastsItsLane` failed before the fix.

**What it gains.** `tapseal bench --distance --rate 60 --fault tap-disk`, on four cores of a busy machine, had a p99 of 73 ms for the first token, and 121 ms at most.
On a quiet VM of 32 AMD EPYC cores, three runs of `--rate 200 --interrupt` side by side, on ten cores each, had a p99 of 34, 36 and 37 ms, and at most 130, 132 and 131. None was lost. Every open stream pauses once, when the disk turns slow, so 87 to 91 ms were added at p99 to the worst of the other delays.
Two more runs on four busy cores had 160 and 1,170 ms. We did not find the cause of the second, and it has not come back.

**Tests.** `TestAnswersThatATapGaveWithoutItsDiskAreNeverLostInSilence` has the cheat, and two honest cases. The explorer now hangs and fills taps' disks, and the soak slows them.
The simulated disk had synced a tap's file twice for each `Sync`, once for its name. It now does that only the first time, as a real one does. Otherwise `TestAnswersWaitForTheTapsDiskUnlessItHangs`, which is unchanged, had syncs of 200 ms where it asks for 100.
