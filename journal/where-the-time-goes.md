# Where the time goes at full size

## The questions

One machine of 32 cores carries about 2,500 paced chats a second, and its nodes share one kernel and one disk. So it cannot answer these.

1. Does the Accord's load, 40,000 chats a second on 64 links at 50 tokens a second, now get at most 25 ms added at p99? [It got 34](last-runs.md), and the audit took 80 cores.
2. Where do the added time and the cores go, beside the least that these machines could need, and why are the slowest links slowest?
3. What gives way first beyond that load?
4. Does a power loss on every machine at once still lose nothing, now that files are [reused](reused-files.md) and [share their syncs](shared-syncs.md)? Only separate machines really drop what was not synced.

## Method

121 VMs with 692 cores, on shared hosts: 64 of 6 cores with a tap and its gateway, 32 of 6 with generators, 18 vaults of 4 in three racks, four replicas of 8, and three checkers of 4.
Their traffic goes through tunnels that use their own cores, with a round trip of 2 ms or more. The slowest processor takes 1.4 times as long over a signature as the fastest.
The load is HTTP/2 over HTTPS, the busiest link has 1.9 times the mean, and 200 samples are drawn every 10 s. [The tools](../experiments/scale/README.md) ran each build for 15 s, in turn, with its own generator.
Times are in ms, to the first token. Stages' times come from the nodes' histograms, whose buckets double, so their percentiles are rough. Stolen time is in cores.

## 1. Before this round's tuning: missed, and hardly better than `bab205ae`

The new build is `c89c0074`. **The hosts withheld about 40 cores, where the [last runs](last-runs.md) lost 12,** and one replica lost half of its machine throughout. Every sample matched, and no answer was wrong.

| In the order run | p50, p99 | Added: p50 | p99 | Links' added p99: half, 90%, last | Refused | The audit's cores | Floor | Stolen |
|---|---|---|---|---|---|---|---|---|
| Bare, `bab205ae` | 5.7, 47 | | | | 0 | | 5.4 | 52 |
| Bare, new | 5.1, 48 | | | | 0 | | 4.4 | 37 |
| `bab205ae` | 30.4, 131 | 25 | 84 | 49, 81, 361 | 0 | 75 | 6.4 | 44 |
| New | 29.7, 108 | 25 | 61 | 52, 80, 283 | 0 | 66 | 6.4 | 46 |
| `bab205ae` | 31.0, 700 | 26 | 653 | 43, 114, 857 | 0 | 74 | 6.1 | 42 |
| New | 25.1, 120 | 20 | 72 | 31, 78, 381 | 0 | 70 | 5.0 | 39 |
| `bab205ae` | 26.9, 739 | 22 | 691 | 33, 112, 2,875 | 2,064 | 73 | 4.2 | 43 |
| New | 25.3, 187 | 20 | 139 | 31, 96, 450 | 326 | 72 | 4.9 | 45 |
| Bare, new | 5.3, 64 | | | | 0 | | 3.2 | 42 |

All are compared with the new bare server, which takes 63 cores where the old one takes 58. The new path bears a starved host better. On the median link it gains little, because it was tuned on answers that come all at once.

**The table,** for the new build's second trial:

| Stage | The least | A typical request | The slowest 1% | Nodes' means: half, 90%, last | Nodes' p99s: half, 90%, last |
|---|---|---|---|---|---|
| Waiting for a round | 0 | 3.5, at 144 frames a second | | | |
| Retaining | 3.2 | 6.0 | 17 | 5.7, 7.6, 23 | 15, 25, 110 |
| of which encoding | | 1.2 | 5.3 | 1.2, 1.6, 3.4 | 3.8, 7.3, 30 |
| Committing | 3.2 | 8.7 | 40 | 9.0, 10.6, 40 | 30, 31, 201 |
| of which a replica's sync | | 0.9 | 44 | 1.0, 18, 18 | 4, 106, 106 |
| Releasing | 0 | 1.2 | 6.2 | 1.1, 1.8, 3.0 | 3.5, 7.3, 30 |
| **Added** | **6.4** | **20** | **72** | | 31, 78, 381 |

The least is two [floors](measuring.md) in a row, each a round trip and a sync, since [a frame is retained before it is committed](overlap.md). The floor was 3.2 with no audit running, and 5.0 during this trial. So we take three times the limit.

| Hosts, without the busiest tenth | Computing | Kernel and interrupts | Stolen | Idle | Time with a task waiting for a core; for a disk | Packets and MB a second |
|---|---|---|---|---|---|---|
| Tap and gateway | 24% | 15% | 3% | 56% | 14%; 1% | 11,500; 28 |
| Vault | 9% | 28% | 2% | 59% | 21%; 10% | 12,100; 17 |
| Replica (all four) | 10% | 20% | 16% | 52% | 20%; 6% | 21,800; 14 |
| The busiest tenth of the taps' | 27% | 16% | 25% | 31% | 27%; 3% | 10,800; 33 |

The kernel's share is mostly sending: in profiles of a vault and a replica it is the tunnel's and the virtual devices' interrupts. No machine is full, so a request mostly waits, for two round trips and for the frame's work between them.

**Why the last were last.** Their hosts. Each of the six slowest links had 0.9 to 3.4 cores stolen from its tap or its generator, against 0.26 for the median link, and none was among the busiest.
The 31 links that lost under a quarter of a core added 27 ms at the median and 37 at worst. So quiet hosts alone would not meet the target. Every link's commit had a p99 near 30, because with one replica starved each needs all the other three.

**The cores.** Taps took 66, gateways 51 with the stand-in, vaults 11 and replicas 4. The load is 8.4 million tokens a second, each alone in its stream's piece, so a tap spends 8 µs on each. Its profile is flat, and led by the first touch of each stream's state.
We estimate the least at 11 added cores: 4.7 for SHA-256, by the profile; 1.8 for requests, as a prototype took; 2.3 to sign and verify 9,200 batches a second; and 2.4 for their 13 messages each, at 20 µs.

## 2. Beyond the load

| Requests a second | p50, p99 | The median link's p99 | Refused | Mean commit | Floor |
|---|---|---|---|---|---|
| 60,000 | 57, 290 | 104 | 0.7% | 28 | 16 |
| 80,000 | 76, 975 | 135 | 3.3% | 39 | 17 |
| 110,000 | 90, 2,544 | 421 | 14% | 39 | 9 |

The commit gives way first, and the floor with it, so it is the replicas' hosts and not their work, which stays at a core each. We suspect their tunnels. Two requests failed at 110,000, and all 1,427 samples matched.
Refusals come late: links on starved hosts answered in 2 to 5 s at p99 while they refused.

A site of agents, with 12,500 requests a second on 32 links, added 20 ms at the median to its chats, and took 56 cores. Its first two seconds had a p99 near 450, and the rest 72 to 115.

## 3. Power loss: nothing lost

At `dd5e2247`, four machines of 4 cores lost their unsynced writes and their processes at once, six times in 170 s. Links were cleartext, and epochs took 5 s. A fifth machine sent 100 paced requests a second, 3% of them agents', with a receipt for every release.
All 14,590 saved receipts were sealed, those of cut streams included. All 38,439 samples matched, which is over two for each exchange. The only findings were 12 outages.
