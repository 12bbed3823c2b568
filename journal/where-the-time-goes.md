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

## 1. Before the tuning: missed, and hardly better than `bab205ae`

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

## 4. After the tuning: a third fewer cores, and the delay still missed

The new build is `87e753b1`, with [a cheaper token](tap-costs.md), [no zstd](numbered-words.md) and [a second thread in a busy replica](many-links.md). It lacks [the tap's window](tap-window.md), and looked at its clients every 2 ms, which was later taken back.
We started 142 VMs, and kept the 121 whose hosts stole least in 12 s of a synthetic load. That did not help: **the hosts withheld 46 to 89 cores, and starved other machines in each trial.** One replica lost half of its machine, and a second did in three trials. Every sample matched, and no answer was wrong.

| In the order run | p50, p99 | Added: p50 | p99 | Links' added p99: half, 90%, last | Refused | The audit's cores | Floor | Stolen |
|---|---|---|---|---|---|---|---|---|
| Bare, new | 4.4, 40 | | | | 0 | | 4.4 | 46 |
| `bab205ae` | 26.2, 84 | 22 | 44 | 37, 82, 212 | 0 | 70 | 4.0 | 57 |
| New | 34.8, 118 | 30 | 78 | 57, 100, 931 | 0 | 45 | 10.7 | 78 |
| `bab205ae` | 31.3, 620 | 27 | 579 | 53, 145, 1,566 | 0 | 71 | 4.0 | 89 |
| New | 24.2, 206 | 20 | 165 | 29, 96, 1,018 | 2,810 | 51 | 4.7 | 77 |
| `bab205ae` | 33.6, 182 | 29 | 141 | 50, 123, 905 | 0 | 70 | 10.1 | 67 |
| New | 28.4, 113 | 24 | 72 | 41, 110, 418 | 0 | 48 | 8.2 | 70 |
| Bare, `bab205ae` | 4.7, 39 | | | | 0 | | 3.4 | 58 |
| Bare, new | 5.5, 72 | | | | 0 | | 5.6 | 80 |

**The audit's cores fell from 70 to 48,** against an aim of 40. The bare servers took 49 to 53, so the fall is the audit's own. Taps went from 57 to 46, and gateways from 48 to 38. The benchmark's text [flatters the new compression](numbered-words.md).
**No gain in delay is shown:** the ranges overlap, and follow the floor. The only refusals were on one tap whose host stole four of its six cores.

**The table,** for the new build's second trial:

| Stage | The least | A typical request | The slowest 1% | Nodes' means: half, 90%, last | Nodes' p99s: half, 90%, last |
|---|---|---|---|---|---|
| Tap and link | 0 | 0.5 | | | |
| Waiting for a round | 0 | 3.6 | | | |
| Retaining | 3.4 | 6.6 | 29 | 7.0, 10.6, 35 | 22, 32, 154 |
| of which encoding | | 0.6 | 3.3 | 0.6, 0.9, 3.8 | 2.0, 6.8, 55 |
| Committing | 3.4 | 6.8 | 43 | 7.0, 10.1, 86 | 20, 31, 468 |
| of which a replica's sync | | 1.3 | 26 | 1.5, 9.8, 9.8 | 8, 51, 51 |
| Releasing | 0 | 0.5 | 2.6 | 0.5, 0.8, 3.4 | 1.7, 4.9, 52 |
| **Added** | **6.8** | **20** | **165** | | 29, 96, 1,018 |

The first two rows are from a quarter of the [request log](../docs/operate/requests.md). The least is twice the lowest floor of that day, and twice this trial's own is 9.4.

| Hosts, without the busiest tenth | Computing | Kernel and interrupts | Stolen | Idle | Time with a task waiting for a core; for a disk | Packets and MB a second |
|---|---|---|---|---|---|---|
| Tap and gateway | 18% | 15% | 7% | 59% | 12%; 1% | 13,700; 28 |
| Vault | 9% | 28% | 10% | 52% | 24%; 10% | 15,400; 18 |
| Replica (all four) | 7% | 18% | 15% | 57% | 17%; 5% | 27,700; 15 |
| The busiest tenth of the taps' | 16% | 15% | 45% | 24% | 29%; 4% | 9,400; 27 |

The six slowest links each lost 1.5 to 4.0 cores at their tap or generator, against 0.7 for the median link. The ten that lost under a quarter of a core added 27 ms at the median, and 32 at worst.

**What stands in the way.** Encoding and releasing are now half of what they were, and together about 1 ms. The other 17 are a round, and two waits for the slower part of a quorum: the eighth vault of nine, and the third replica of four. Each takes about 1.5 times the floor of its own trial.
On hosts that withhold a tenth of their time, the floor's own p99 was 12 to 40 ms, and the bare server's 39 to 72. So these machines cannot show 25 ms for any design with two synced round trips, and we have not had steadier ones.
The levers that are left change the design: [committing and retaining at once](overlap.md) is unsafe, and [a log of the last seconds in four copies](gateway-account.md#what-stands-in-the-way) would wait for fewer vaults.

## 5. Ten minutes, losing a replica and then a rack

The same build and machines. A replica was cut off after 400 s, and six vaults, a whole rack, after 500 s. The rack's gateways lived on. The hosts stole 66 cores.

| | p50, p99 | Whole answer, p99 | Longest gap, p99 | The median link's p99 | Answered | Refused | Failed | Matches |
|---|---|---|---|---|---|---|---|---|
| Audited | 28.2, 128 | 182 | 182 | 97 | 23,834,289 | 2,320 | 3 | 12,203 of 12,203 |
| Added to the two bare trials before it | 24, 88; 23, 56 | 121; 18 | 57; 36 | 84; 76 | | | | |

| A second's p99 | Median | Worst | Refused or failed |
|---|---|---|---|
| Before the faults | 116 | 984 | 1,374 |
| Without the replica | 107 | 318 | 63 |
| And without the rack | 121 | 384 | 886 |

Neither fault refused a request as it struck, and neither stands out from the hosts' own stalls: the worst seconds just after them had 290 and 384. Nine in ten refusals were on the busiest link and one other. The audit took 45 to 49 cores.
The three failures were connections that closed, on three links. We have not reproduced them. By a reading of the code, the generator does not send a request again if it meets a tap's GOAWAY, as a real client would. No bare trial followed, and the last one before it had ended five minutes earlier.

## 6. A site of agents

On 89 of those machines, with 32 links, for 165 s with epochs of 100 s. It carried 12,500 requests and 564 MB a second. Of 1,996,577 requests 566 were refused, all by one tap whose host stole 3.7 of its six cores. None failed, and all 600 samples matched.

| | Agents: p50, p99, the median link's p99 | Chats | Floor | Stolen |
|---|---|---|---|---|
| Bare, for 15 s | 8.5, 37, 22 | 4.3, 24, 12 | 4.0 | 32 |
| Audited | 37.6, 302, 90 | 24.9, 230, 67 | 5.7 | 51 |

That is missed by far, and the first twelve seconds had p99s of up to 4.9 s, on that one tap. The audit took 38 cores, where [it had taken 57](last-runs.md) on other machines. We did not run `bab205ae` beside it.
Gateways wrote 86 MB of shards a second for 88 MB of new text, so **0.97 for each new byte,** which misses 0.9. Shared text is written again every few epochs, so epochs of five minutes should store less.

## 7. The last build: every run again

**The questions.** The runs above lacked the tap's last changes, and a bare trial after the ten minutes. Three failures were unexplained, and the agents' epochs were short. Since then files have also come to be [synced in slices](large-bodies.md).

The new build is `28c64d17`, on 121 fresh VMs of the same sizes, which we did not choose among. Their hosts were steadier. Every sample matched, no answer was wrong, and no request failed.

| In the order run | p50, p99 | Added: p50 | p99, over the last bare trial | The median link's p99 | Refused | The audit's cores | Floor | Stolen |
|---|---|---|---|---|---|---|---|---|
| Bare | 5.3, 66 | | | 12 | 0 | | 4.5 | 31 |
| `bab205ae` | 36.6, 92 | 31 | 73 | 64 | 0 | 76 | 5.8 | 33 |
| New | 26.4, 80 | 21 | 60 | 41 | 16 | 52 | 5.3 | 21 |
| `bab205ae` | 28.2, 81 | 23 | 62 | 45 | 0 | 73 | 4.3 | 23 |
| New | 27.6, 63 | 22 | 43 | 51 | 0 | 52 | 4.6 | 24 |
| `bab205ae` | 27.8, 152 | 23 | 132 | 44 | 0 | 76 | 5.1 | 22 |
| New | 26.0, 70 | 21 | 51 | 41 | 0 | 52 | 5.0 | 22 |
| Bare | 4.7, 19 | | | 10 | 0 | | 3.2 | 14 |

**The target is missed.** Against the first bare trial the new build would seem to add 14, -3 and 5 ms, and to meet it. That trial's p99 came from a few starved generators, so we subtract the calmer one.
The new build's p99 is lower in each pair, though its worst is within 2 ms of the old one's best. The audit's cores fell by 30%, to 52, against an aim of 40.

| The new build's third trial | The least | A typical request | The slowest 1% | Nodes' means: half, 90%, last |
|---|---|---|---|---|
| Waiting for a round | 0 | 3.6 | | |
| Retaining | 3.2 | 6.6 | 16 | 6.9, 7.9, 9.5 |
| of which encoding | | 0.7 | 2.9 | 0.7, 1.1, 1.6 |
| Committing | 3.2 | 10.1 | 28 | 9.5, 10.1, 11.7 |
| of which a replica's sync | | 2.6 | 22 | 2.6, 7.3, 7.3 |
| Releasing | 0 | 0.6 | 2.0 | 0.6, 0.9, 1.4 |
| **Added** | **6.4** | **21** | **51** | |

The commit is now the largest part, at twice its own trial's floor. A batch spends 2.1 to 2.6 ms in a replica at the median, where `bab205ae`'s spends 1.2 to 1.7, and the commit as a whole is no slower. We have not traced that.
Of the six slowest links, four had lost a core at their tap or 3.5 at their generator, or were the second busiest. The other two had no such cause, and added 41 and 49 ms over the first bare trial.

**Ten minutes.** A replica was cut off after 400 s, and a rack's six vaults after 500 s. The hosts stole 21 cores, and the audit took 54 to 56.

| | p50, p99 | Longest gap, p99 | Whole answer, p99 | The median link's p99 | The worst link's |
|---|---|---|---|---|---|
| Bare, just before | 4.7, 19 | 65 | 19 | 10 | 71 |
| Audited | 26.9, 82 | 103 | 90 | 66 | 210 |
| Bare, just after | 5.2, 41 | 171 | 56 | 13 | 190 |
| Added to each | 22, 63; 22, 41 | 38; none | 71; 33 | 56; 53 | |

| A second's p99 | Median | Worst | Refused |
|---|---|---|---|
| Before the faults | 69 | 222 | 36 |
| Without the replica | 88 | 181 | 277 |
| And without the rack | 83 | 180 | 32 |

Of 23,836,680 requests, 345 were refused, 309 of them by one link, and none failed. That is 99.998% answered. All 12,206 samples matched. The generator sent 7 requests again after a GOAWAY, which fits our reading of the three earlier failures.
The floor was not measured in these last two trials: the cut-off replica broke its probe in one, and its port was still taken in the other.

**Agents,** on 89 of those machines, at 12,500 requests and 566 MB a second.

| | Agents: p50, p99, the median link's p99 | Chats | The audit's cores | Refused |
|---|---|---|---|---|
| Bare, for 15 s | 8.4, 36, 20 | 4.4, 23, 10 | | 0 |
| `bab205ae`, for 15 s | 39.9, 276, 179 | 25.2, 203, 118 | 51 | 0 |
| New, for 15 s | 37.0, 236, 102 | 23.2, 183, 54 | 45 | 0 |
| New, for 320 s, with epochs of 300 s | 34.0, 234, 71 | 20.8, 175, 41 | 45 | 1,248 of 3.9 million |

That is missed by far. In the long run, three links on starved hosts made all but three of the refusals. The short trials' tails are their first two seconds, in both builds, and on links whose hosts stole nothing. We infer that the agents' first calls, which share no text yet, queue there.
Gateways wrote 81 MB of shards a second for 84 MB of new text: **0.96 for each new byte,** which misses 0.9. So our guess that longer epochs would store less was wrong.
The first epoch's 250 samples matched. The run ended before its second epoch did, so its last 40 s have no verdicts.

**Power loss,** at `42df585b`, with the machines and the load of section 3: six times in 165 s. All 13,749 saved receipts were sealed, all 42,640 samples matched, and the only findings were 12 outages.
