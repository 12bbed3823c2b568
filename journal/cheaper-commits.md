# What a commit and an idle cluster cost

**The problem.** A further frame cost a tap 1,100 µs and the replicas 500, where a bare prototype took 360 and 230. An idle cluster should take 0.2 cores. **That target is missed by far,** and the last section says why.

Figures marked *quiet* are from a VM of 32 AMD EPYC cores that ran nothing else, with eight HTTPS links and epochs of 5 s. The builds took turns, three times. The others are shares of a profile, or counts, from a busy machine.

## A commit

A profile of 12 writers and 4 replicas in one process, with real sockets and syncs and a batch of 12 records every 4 ms:

| | Share | What was done |
|---|---|---|
| The tap verifies its own head | 21% | Now 28 µs, where it took 75: see below |
| Syncs, in the tap and the replicas | 13% | The tap's copy goes over zeros that were written ahead, with `fdatasync`, on one thread and not two |
| Eight writes to sockets | 9% | Nothing: each is needed |
| The replicas hash, check and journal the records | 13% | One large copy no longer goes to the heap |
| Signing | 5% | Nothing |

**Checking a head by the secret key.** A signature is valid if R = [S]B − [k]A. Half of the work of that sum is doubling. The signer knows the a for which A = [a]B, so it can compute [S − ka]B from the base point's table, as signing does. It uses another library's table and its own copy of the key, so a fault in memory makes the two disagree, and the usual verification then decides.
[Tables for the key](price-of-a-commit.md) would take 880 KB and halve the time. [Signing twice](bugs/spoiled-head-loses-a-batch.md) misses a spoiled key.
By itself it cut that profile's whole cost from 809 and 813 µs a batch to 769 and 718.

**No timer for a frame.** Each wait had made a channel and a timer, and each batch had started and stopped a ticker. The writer now keeps the safe size in one word, and calls the tap when it grows. While only heartbeats flow, it checks its timeouts on the process's usual beat.

**The tap's file is replaced less often.** Each seal had it copy what was still unsealed to a new file, with three syncs, while answers waited. It now does that once 16 MiB are sealed, or a lane has ended. Two files in turn would spare even that, but would need marks against old bytes, and another format. Not timed alone.

**Streams.** A message can be posted already encoded, and received without a copy. Packets that leave together share a TLS record, and a stream that has just written sends no heartbeat.

**Admission.** A replica decided for each batch whether the audit was keeping up, from a dozen look-ups among its facts. That was a ninth of its loop. It now does so once for each change of the facts, and at least every 100 ms.

**Routine questions.** A replica verifies a head only when it shows it. But surveys of silence, each second's inventories and the taps' reminders all showed every lane's latest head, and each head in an inventory made the asker rehash part of a tile. That was a tenth of a replica under load.
Such questions now get the last head that was verified, unless the lane has stopped growing, and a replica remembers its last 64 heads of each lane. The watch over ledger time still verifies five times a second, since a timesheet must rest on signed heads.

| *Quiet*, cores; all of the above but the last | Before | After |
|---|---|---|
| Taps, at 500 a second | 0.78, 0.77, 0.78 | 0.68, 0.79, 0.72 |
| Replicas | 0.91, 0.92, 0.91 | 0.78, 0.91, 0.86 |
| Taps, at 20,000 | 5.81, 5.49, 5.78 | 5.64, 5.69, 5.55 |
| Replicas | 1.58, 1.40, 1.60 | 1.38, 1.50, 1.51 |

That is about 6%, and the ranges overlap. The vaults, which had not changed, varied as much.

**The scrub rests.** It had read a replica's records again every ten seconds, however few they were, which was 7% of a replica at 40,000 a second. It now rests for up to seven times as long as a pass took, and still reads everything in each quarter of an hour. One decoder now checks all of a batch's totals, which had been 4%. Neither was timed alone.

### With the other roles' new paths

*Quiet*, in three runs each, before those last two changes. The second column had the replicas [linger](shared-syncs.md) for taps that send in the same round, as vaults do for gateways. **That gained nothing, and was dropped.** It is `lingering-replicas` in [experiments/frames](../experiments/frames/frames_test.go). The likely reason is that a round's frames are confirmed and hashed at different times, so that they reach a replica over more than a millisecond.

| Cores | As it is | Lingering |
|---|---|---|
| Replicas, at 500 a second | 0.54, 0.55, 0.58 | 0.54, 0.58, 0.53 |
| All roles, with the model | 2.00, 2.01, 2.16 | 1.95, 2.13, 1.93 |
| Replicas, at 40,000 (two runs) | 1.15, 1.22 | 1.28, 1.14 |
| Vaults | 2.14, 1.59 | 1.57, 1.55 |
| All roles, idle | 0.92, 0.93, 0.98 | 0.91, 0.89, 0.88 |
| Idle, with epochs of five minutes | 0.59, 0.58, 0.59 | 0.52, 0.54, 0.54 |

Lingering does nothing in an idle cluster, so the last two rows show the noise.
At 500 a second, nearly half of the whole is thus what an idle cluster takes. Of a replica, the loop that takes batches is then 27%, and of a tap the lane's writer is 25%. Rounds are already 16 ms long.

### Not built

| Idea | Why not |
|---|---|
| One goroutine for all four acknowledgements | Each still wakes a thread as it arrives. Only the fourth's wake-up could be saved |
| Sparing the inode's write in each sync | It is a quarter of a sync's time here, because this ext4 has no journal, and writes the inode whenever its time has changed. No flag of a file turns that off |
| Sending to one replica late, in larger batches | The other three would then all be needed, and the slowest would set the tail |
| Decoding batches by hand | 3% of that profile, for a second parser of untrusted bytes |

## An idle cluster

*Quiet*, it took 0.99, 1.00 and 1.13 cores before these changes, and 0.86, 1.06 and 1.01 after the first of them. With epochs of five minutes it takes 0.5 to 0.6. On the fake clock, an idle minute takes 13 s with epochs of five minutes, and 24 s with epochs of 5 s.

**We guessed that the scheduler spins, and that `Saved` is most of it. Neither is so.** The threads run 10,500 times a second, for 95 µs each, on cold caches. No function of ours has 6%.

| Tried, *quiet*, beside the usual settings in each of six runs | Cores, against those |
|---|---|
| One thread in every process | −8% at the median, and from +1% to −10%. A fifth fewer runs. A sync then stops all else |
| Two threads in every process | From 0 to +15% |
| The collector's usual headroom, so that less memory is cold | No change |

What it does, in messages a second:

| | Epochs of 5 s | Of 5 minutes | What rests on it |
|---|---|---|---|
| Replicas copy and spread facts | 305 | 121 | Every reading sees all that was saved before it |
| Lanes' heartbeats, and their answers | 274 | 259 | How soon a silent tap is fenced |
| Probes' shards, and their answers | 250 | 114 | Finding a bypass |
| Gateways' heartbeats | 105 | 100 | How soon a hung gateway is left |
| Standbys | 91 | 53 | The deadline for reveals |
| Reminders | 130 | 24 | Telling a restore from a power cut |
| Inventories, among vaults and among replicas | 129 | 100 | How soon a copy is repaired |
| All else | 420 | 190 | |

- **Kept:** a replica holds a tap's reminder across new bookmarks, while an office or a checker takes those. The taps' reminders fell from 76 a second to 34, and each had ended in a file's replacement.
- **Kept:** a call starts the goroutine that watches it only if it lasts.
- **Kept, for little:** a reading spreads nothing if only the replica's own notes are new. `Saved` fell from 305 to 290, and not at all with long epochs, since the checkers save a report every second.
- **Not built:** carrying calls on framed streams. gRPC's own work is about a quarter of the whole, and is the only large item. But it would be a second way in to every node, with its own quotas, in the tap too.

Even that would leave over 0.3 cores with long epochs. To reach 0.2, heartbeats and probes would have to be rarer, and promises rest on those.
