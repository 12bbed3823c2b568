# Sixty-four links

**The problem.** `tapseal bench --rate 20000 --taps 64` had a p99 of 2 to 5 s. Requests waited in the generator, and nothing was refused. We suspected handshakes, too many threads, the vaults and the syncs.

Figures are from VMs of 32 AMD EPYC cores that ran nothing else, with trials of 6 s and epochs of 6 s. Each cell has three runs, in order, and times are in ms.

## The seconds were the generator's

The benchmark could not say where the time went, so it first learned to. In the collapsed trials a request spent a mean of 25 to 43 ms in the cluster, and the rest in the generator's queue. No tap used 0.6 of a core, so none had a reason to refuse.

The generator had seven threads. They computed for 3.7 to 4.3 cores, and waited for a core for 2.1 to 2.9 more, so none was left. Answers were then read late, and held their connections for longer. It had opened enough for 40 ms of requests, which was about the mean delay. So it opened 3,300 to 7,600 more during the trial, and those handshakes kept it behind.

| | First token: p50 | p99 | In the generator, p99 | Connections opened | Lost |
|---|---|---|---|---|---|
| Before | 2,096, 229, 140 | 5,362, 3,162, 2,738 | 5,014, 3,019, 2,583 | 7,624, 4,520, 3,346 | 3,963, 859, 0 |
| Three gateways, not 16 | 25, 41, 23 | 563, 1,667, 662 | 467, 1,552, 560 | 1,411, 2,339, 1,223 | 0, 0, 0 |
| The generator has 15 threads | 204, 24, 26 | 2,861, 91, 106 | 2,685, 9, 22 | 4,411, 0, 294 | 5,551, 0, 0 |
| **That, and connections for 100 ms** | 25, 23, 25 | 79, 96, 89 | 11, 24, 13 | 291, 418, 374 | 0, 0, 0 |

**This is a mended measurement, and no gain of the audit's.** It still adds 80 to 95 ms. The servers take 21 cores, of which 11 are added. On average 40 threads wait for a core while 6 cores are idle, which we put down to all the gateways flushing at the same moment.

**The collapse comes back on a starved host.** In three of six later runs the host withheld 5.5 to 7.5 cores during the audited trial, so the machine had less than the load needs. The p99 was then 2.1 to 3.2 s, again nearly all in the generator, which opened 4,000 to 8,400 connections. The other three had 93, 108 and 160. A tap cannot refuse a request that has not been sent.

| Mean ms in the run with a p99 of 93 | Tap | Link | Gateway's round | Model | Vaults | Commit | Release |
|---|---|---|---|---|---|---|---|
| All requests | 1.0 | 1.8 | 6.2 | 0.8 | 8.0 | 8.9 | 0.3 |
| The slowest 1% | 8.8 | 8.9 | 11.2 | 10.2 | 22.0 | 19.7 | 0.6 |

Every stage is slow together, and the two with syncs take two to three times as long as with eight links. So this case measures one machine's run queues and its one disk, under 100 processes.

## A replica's one thread was full

A fleet's 64 links can send 300 batches a second each. A batch takes a replica about 50 µs, so its one loop was full, and each pass grew until it held a batch from every link.

    GOMAXPROCS=8 go run ./commitpath run lanes --servers 4 --burst 15 --writers 64 --rate 288000 --duration 2s   # in experiments/

| | Commit: p50 | p99 | Four replicas' cores |
|---|---|---|---|
| One loop reads, syncs and answers | 5.0, 5.7, 5.5 | 13.6, 14.3, 14.3 | 3.9, 3.8, 3.8 |
| Two such loops, with half of the links each | 3.5, 3.5, 3.5 | 10.2, 8.2, 9.3 | 5.2, 5.0, 5.0 |
| Four | 2.9, 2.9, 3.1 | 7.8, 7.5, 7.9 | 5.9, 6.1, 5.7 |
| **One reads, and another syncs and answers** | 2.9, 2.4, 3.1 | 8.2, 7.2, 9.2 | 5.2, 5.1, 5.3 |
| The floor: the messages and syncs alone | 1.3, 1.2, 1.4 | 2.1, 2.0, 2.4 | 4.8, 4.7, 5.1 |

We chose the second thread. It is as quick as four loops, and cheaper, and a slow disk had it already. It costs a third more, since fewer batches are joined or share a sync. So it is used only from a pass of eight batches, and until it has caught up. [The loops](../experiments/frames/several-loops.patch) are kept as a patch.

| As built, by itself | Before | After |
|---|---|---|
| 300 batches a second from each link: p50 | 6.8, 6.2, 7.9 | 2.6, 3.1, 2.8 |
| p99 | 18.7, 14.6, 24.6 | 7.4, 9.5, 9.9 |
| Cores | 3.8, 4.0, 3.7 | 4.9, 4.9, 4.9 |
| 143 a second, as on 121 machines: p50 | 1.9, 2.0, 2.1 | 1.6, 1.7, 1.5 |
| p99 | 4.6, 6.5, 5.2 | 3.7, 4.3, 4.0 |
| Cores | 2.5, 2.7, 2.6 | 3.0, 3.0, 2.9 |

## A commit on 121 machines

There a commit took 8.7 ms at the median, over a floor of 3.2 to 5.0. We suspected the tap's own sync, and hand-offs between its goroutines. Execution traces of three taps, 2 s each, show neither.

| Median ms | From the gateway's word to sending | Four writes | The tap's own sync, meanwhile | The four replicas' answers, quickest first |
|---|---|---|---|---|
| The busiest link | 2.0 | 0.07 | | 3.5, 4.0, 5.5, 15 |
| Two others | 0.5, 0.5 | 0.07, 0.07 | 0.8, 0.8 | 3.6, 4.1, 5.0, 12; 4.2, 5.1, 5.9, 17 |

Two replicas answered at about the floor. One's host was starved, so every commit waited for the third, whose tail was long: its mean was 7 to 8. An answer is matched here to the last batch before it, so the slow replicas' figures are too low.
A batch takes two packets at each replica, with no bare acknowledgement of TCP's (`ss -ti`, on loopback). Only fewer frames can lower that.
