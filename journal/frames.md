# Frames, threads and openings: the main number over HTTPS

**Its rounds were replaced by [rounds](rounds.md).**

**The problem.** The targets for one 32-core machine, with eight uneven HTTPS links, are 40,000 requests a second flat out and 4,000 at 50 tokens a second, each with at most 25 ms added at p99.
Both are **missed**. This page says what was gained behind the tap's HTTP server, and where the rest of the machine goes.

Figures are from VMs with 32 AMD EPYC cores and one virtual disk, whose hosts had other tenants. A trial is five seconds of `tapseal load` against `tapseal up --https --taps 8 --epoch 5s`, so it holds one draw of 200 samples.
That is 48 times the Accord's rate of draws. Latencies are p50 / p99 to the first token, in ms. Until the last section, each is a single trial, and only large differences mean anything.

## Two faults of the measurement

Our first trials had a p99 of seconds at 30,000 a second, and even the bare server's was 411 ms. We blamed the threads, and gave the nodes more. Nothing changed.

- **The generator started late.** It opens 40 ms' worth of connections before it begins, and over HTTPS that takes longer than it was given. It then sent everything overdue at once. The backlog needed more
  connections, and so more handshakes, and near its limit the cluster took the whole trial to recover. `tapseal bench` now allows time in proportion to the rate.
- **Fresh memory is slow.** The first trial on a new VM spent up to twice as long in the kernel as later ones, and profiles of new clusters showed page faults. `tapseal bench --rate` now gives both sides a short trial first.

Neither is a gain of the system's. The last section treats both versions alike, but the trials before it still started late, which overstates their p99.

## Rounds: longer, and sooner

[Rounds](batching.md) were tuned with four links, and [lengthened only once vaults took 8 ms](tail.md). With eight links they stayed at 4 ms until the machine was already full, and made nearly 2,000 frames a second.
A frame costs about 2.5 ms of CPU over all roles, so that was a sixth of the machine.

| | Round | Frames a second | Cores | p50 / p99 |
|---|---|---|---|---|
| 20,000 a second | As it was | 1,717 | 23.7 | 25 / 380 |
| | 8 ms | 1,007 | 21.7 | 16 / 46 |
| 25,000 a second | As it was | 1,509 | 25.1 | 35 / 753 |
| | 8 ms | 990 | 22.8 | 16 / 80 |
| 3,000 a second at 50 tokens/s | 8 ms | 986 | 26.5 | 61 / 251 |
| | 12 ms | 681 | 26.0 | 35 / 291 |

A round is now the first of 4, 8 and 12 ms that is 2 ms longer than a confirmation, or 4 ms longer on a gateway with many open streams. An idle cluster with quick disks keeps its 4 ms.
**This takes back a gain of [tail.md](tail.md):** where vaults are 2 to 6 ms away, rounds last 8 ms again. That adds about 2 ms at the median, and halves the batches that replicas must verify. We have not measured it on separate machines.

## Threads

`tapseal up` divided threads by each role's CPU when the model is unpaced, which left taps, vaults and replicas two each. At a real model's pace the busiest tap needs three cores.
And a vault runs two openings at once, which can take both its threads from the writes. At 3,000 a second and 50 tokens/s:

| Threads of a tap, a vault and a replica | p50 | Longest gap, p99 | Mean time to retain a frame | To commit it |
|---|---|---|---|---|
| 6, 2, 2 | 57 | 128 | 10.1 | 11.2 |
| 3, 5, 5 | 48 | 231 | 8.1 | 10.7 |
| **6, 5, 5** | **35** | **118** | **6.7** | **6.6** |

## Openings at a real model's pace

At that pace, 200 samples every 5 s took 2 of the vaults' 4 cores, all within a third of the time. To open a sample by byte, a vault computes every leaf of the sampled frame. For each answer that began in the
same segment, it had to fetch, decompress and hash the request. A busy link's segment lasts three seconds, so that was thousands of prompts, for the sake of a hundred bytes of hash state from each.

| Option | |
|---|---|
| Cache the hash states in the vault | Helps only when samples share a segment, as they do in a benchmark and never in an hour's epoch. Not built |
| Shorter segments | Each saves the state of every open answer, so this stores more than the next. Not built |
| **Save the state with an answer's first piece, on a link with 1,024 open** | Below |

| One link at 800 a second, on a busy Xeon, 60 samples | Fetched for an opening | Vaults' cores | Shards' bytes for each of text | p99 |
|---|---|---|---|---|
| Before | 2,069 KB | 1.7 | 0.756 | 16.4 |
| After | 765 KB | 1.2 | 0.779 | 11.5 |

So it costs 3% more storage on such links, and nothing on quiet or unpaced ones. The third column counts each shard's whole header, which vaults compress.
What remains is the link's whole output while the answer lasted. Only a second copy of every answer would avoid that.

## What did not help

| Idea | Result |
|---|---|
| All 32 threads for every node | No better, in one overloaded trial |
| `GOGC=300`, or the data in memory | 30,000 a second stayed far out of reach with either |
| A faster stand-in | Not tried. It is the largest item below, but making it cheaper would say nothing about the audit |
| Spreading a draw over more of a short epoch | Not tried. It would change only the benchmark, since an hour's draw is already spread over 18 s |

## Where it stands

`81159ce` and `116e63a` took turns, three times each, each with its own generator. The later version also has [TLS on the short path](https.md), so the gains are of both changes together.
Our processors waited 14 to 26 s for the host in each of the earlier version's runs, and 34 to 54 s in the later one's. No answer was wrong. These trials did not wait for the verdicts.

    tapseal up --dir D --https --taps 8 --epoch 5s                     # add --pace 50, or --bare
    tapseal load --dir D --seed 256 --rate 20000 --warmup 1s --duration 5s --start SOON   # paced: --pace 50 --warmup 9s

| First token at p99, ms | `81159ce` | `116e63a` | Bare |
|---|---|---|---|
| 10,000 a second, on a new cluster | 36, 30, 56 | 21, 31, 26 | |
| 20,000 | 1,213, 246, 610 | 358, 226, 337 | 3.2, 3.1 |
| 25,000 | 1,260, 1,632, 1,419 | 913, 554, 1,484. The first two refused 15% and 8% | 3.6 |
| 2,000 at 50 tokens/s | 311, 213, 305 | 84, 100, 128 | 5.7 |
| The same, longest gap | 223, 112, 186 | 89, 83, 94 | 28 |
| 15,000, with prompts twice as long | | 71 | |

| Cores, without the generator | `81159ce` | `116e63a` | Bare |
|---|---|---|---|
| 10,000 a second | 17.5 to 19.2 | 15.3 to 16.3 | |
| 20,000 | 20.7 to 21.2 | 20.1 to 21.0 | 10.2, 10.9 |
| 2,000 at 50 tokens/s | 18.8 to 19.7 | 17.4 to 17.8 | 7.0 |

So the tail is shorter, the cost is about a tenth lower where the machine has room, and **the highest rate within 25 ms is only about 10,000 a second**. Both versions do far worse here than `81159ce` did with
the review's generator, which held 25,000. We did not find out why. Ours has bursts of 1.7 times the mean, and hosts differ: an earlier trial on another had a p99 of 46 ms at 20,000.

- **The machine is full at about 26 cores.** In every overloaded trial, five stayed idle. At 20,000 a second, the gateways take 10.6 cores, the taps 4.7, the vaults 3.0, the generator 3.0 and the replicas 1.9.
  In a gateway's profile, 57% is the model and 23% is zstd. 40,000 a second needs more than the machine has, even without bursts.
- **At a real model's pace**, the taps take 7.9 cores and the generator 6.6, mostly for one socket write and one read for each token. The bare server and the generator alone would need about 27 cores for 4,000 a second.
- **Reveals still show.** With 4 samples an epoch, which is the Accord's rate, the paced p99 was 45 ms and the cluster took 15.4 cores. So the draw adds 39 ms or more, where the target is 5. Flat out, it made no clear difference.
  Pruning and repair were not measured apart.
- **Paced streams have a gap that we have not explained.** The median stream's longest gap was 45 to 62 ms, with or without large draws, against 23 on the bare server. An earlier trial had 33.
- **Commits have not become slower**, as [a run on 33 machines](one-way-out.md#under-the-reference-load) had made us suspect. At 10,000 a second the mean was 2.2 to 2.4 ms, against 2.6 to 3.8. That is with three replicas, where that run had four.
  Replicas do use about as much CPU for half as many frames.
