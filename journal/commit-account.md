# What a commit costs, line by line

**The problem.** At 40,000 requests a second the replicas take 1.3 cores, an idle cluster 0.9, and the aim was half of the first and 0.2. **Both are missed.** This page says where the time goes, and what stands in the way.

Figures marked *quiet* are from VMs of 32 AMD EPYC cores that ran nothing else, with every run in order. The profiles are `perf`'s, from four cores of a busy Xeon VM, where a wake-up is cheaper than on those.

## A batch

Four whole replicas took 41,000 records a second from eight writers, in batches of 32, as they do at 40,000 requests. The least is our estimate, from the kernel's and the hash's own shares of the same profile.

| µs for a batch, at one replica | Now | The least | What the rest is |
|---|---|---|---|
| Its share of a sync | 42 | 33 | Checking that the file still has its name, and the note of how far it is synced |
| Answering | 19 | 13 | TLS and protobuf, from cold caches |
| Receiving | 20 | 6 | The same, and a new buffer |
| Hashing 32 records | 18 | 10 | Setting up `crypto/sha256` for each |
| Writing tiles | 8 | 4 | Opening the file |
| Checking totals, the head and admission; the journal's entry | 15 | 3 | Decoding |
| Waiting, and the rest of the loop | 21 | 4 | |
| The scrub | 11 | | |
| **All** | **154** | **73** | |

| µs for a frame, in a tap, at about 780 frames a second | Now | Could it go? |
|---|---|---|
| Signing the head | 54 | No |
| Checking that signature | 46 | No: [a spoiled head loses a batch](bugs/spoiled-head-loses-a-batch.md) |
| Four writes | 43 | One of them: see below |
| Four answers, without the wake-ups | 45 | One of them |
| Its own copy: writing and syncing | 58 | No: [a restore would lose the last second](bugs/taps-last-second-is-lost.md) |
| **All** | **246** | At 1,300 frames a second that is 0.32 cores, or 8 µs of a request's 152 |

## What stands in the way

`commitpath run floor` only sends each batch to four servers, which sync it and answer. It has no TLS, hashes or signatures, and a goroutine for each connection.

    GOMAXPROCS=8 go run ./commitpath run lanes --servers 4 --burst 32 --writers 8 --rate 41000 --duration 3s   # in experiments/; or "run floor"

| *Quiet* | Servers' cores | Writers' cores | Commit: p50, ms | p99 |
|---|---|---|---|---|
| The floor | 1.13, 1.29, 1.21 | 0.49, 0.59, 0.53 | 0.79, 0.86, 0.85 | 1.4, 1.5, 1.6 |
| Lanes | 1.23, 1.21, 1.20 | 0.77, 0.80, 0.75 | 1.17, 1.18, 1.14 | 2.9, 2.7, 2.7 |

**So on that machine the messages and syncs alone cost what the replicas do.** A sync puts its thread to sleep up to three times, and each wake-up is dear in a VM. Only fewer syncs can halve the cost. That takes longer rounds, or replicas that wait for more batches, and both spend the 25 ms.

## Each change

Two clusters ran side by side, on 16 cores each and one disk, with `--rate 12000 --duration 10s -- --epoch=5s`. That makes about 1,100 frames a second, nearly as many as at 40,000. The rows marked † had the second 16 cores, where the gateways, which had not changed, took 2 to 3% more.

| *Quiet* | Replicas' cores | Taps' | Commit: mean ms | p99 |
|---|---|---|---|---|
| Before† | 1.11, 1.11, 1.11 | 2.60, 2.65, 2.62 | 3.2, 3.1, 3.5 | 14.0, 8.4, 10.3 |
| **No new buffer for a batch, and a scrub that rehashes each tile once** | 1.06, 1.05, 1.05 | 2.49, 2.54, 2.53 | 3.1, 2.9, 3.3 | 11.2, 8.2, 9.3 |
| That, and the fourth replica [gets its batches every 50 ms](../experiments/frames/late-replica.patch), unless a commit is late | 0.99, 0.99, 0.95 | 2.47, 2.52, 2.43 | 3.3, 3.6, 3.2 | 9.3, 10.6, 10.5 |
| The second row, and no timer slack on the thread that reads and syncs† | 1.07, 1.11, 1.09 | 2.57, 2.59, 2.60 | 3.0, 3.3, 2.8 | 8.9, 9.5, 8.3 |

So the two changes that we kept save 2 to 3% of a replica at this rate. They were timed together, and told apart only in the profile at 41,000 records a second: receiving fell from 10.2% to 8.6%, and the scrub from 8.3% to 3.6%. A tile that still has the checksum with which it once passed is read again, but not hashed again, which is three times as quick. That should matter more in a long run, where the scrub never rests.

The late replica saves about 0.1 cores, and we had guessed 0.2. Every commit then needs all of the other three, so we did not keep it. Slack made no difference.

**The tap's copy is still no reused file.** To see the most that this could gain, we timed a build with no upkeep at all: the tap's file was made whole in advance and never replaced, and the replicas took no snapshot and did not scrub. We had guessed that those bursts set the tail of every sync on the shared disk.

| *Quiet*, `--rate 30000 --duration 10s -- --epoch=5s` | Tap: µs a request | Replicas | Commit: p99, ms | Added at p99 |
|---|---|---|---|---|
| As built; the first run was starved | 173, 162, 157 | 45, 46, 44 | 15.5, 5.2, 5.3 | 124, 19.5, 18.6 |
| No upkeep | 157, 156, 151 | 41, 40, 40 | 5.1, 5.2, 5.4 | 18.5, 18.7, 20.0 |

The tail did not move, and the tap's gain is within its range. That does not pay for marks against old bytes in the tap's file.

## At rest

An idle cluster of eight links, with epochs of 10 s, makes about 800 gRPC calls a second, and sends 750 messages on streams. *Quiet*, on 16 cores and beside another cluster, that takes 0.77, 0.79 and 0.76 cores. On the Xeon it took 0.6, and 1.9 with 64 links. No caller makes a tenth of the calls, except the replicas' copying of facts, with 225. A dozen different readers cause that, each because it must see all that was saved before it.

gRPC's own goroutines, with their sockets, stacks and scheduling, are about 45% of a replica, and over a third of that is TLS and the kernel. So a transport of our own might save a quarter of the idle cost. Reaching 0.2 cores needs rarer heartbeats, probes and readings, and promises rest on those.

**A simulated minute is not idle.** We had guessed that fewer wake-ups would make it cheap. But the tests' clusters have epochs of a second with 20 samples each, so the minute is 60 seals and draws. Timers are about 3% of its profile.

| Processor seconds for that minute, side by side on one core each | Five runs |
|---|---|
| Before | 28.7, 25.0, 25.8, 27.5, 28.0 |
| **A process remembers a draw's valid proofs** | 27.3, 24.0, 24.5, 25.8, 25.9 |
| That, and a call's stack [grows in one step](../experiments/frames/grown-stacks.patch) | 24.8, 23.0, 22.2, 24.3, 26.0 |

Each gains about 5%. We left out the second, which saved only 2% of a real idle cluster, rests on how the compiler lays out a frame, and would be in the tap.

*Quiet*, 500 requests a second add 1.81, 1.95 and 1.97 cores, against a target of 1.2, and the median is 8.7, 9.0 and 9.1 ms. They make 385 frames, each of which costs the cluster about 3 ms. On the Xeon a request spends a mean of 4.0 ms in the gateway, mostly waiting for a round of 8 ms, 2.7 in the vaults and 2.0 in the commit. Those rounds, which gateways choose to save processor time, are the likely reason that the median rose from 5 ms to 9.
