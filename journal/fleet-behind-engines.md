# A fleet behind engines

## The questions

Every earlier run on many machines had the stand-in inside the gateway. One machine of 32 cores cannot carry the Accord's 8.4 million tokens a second, and its nodes share a kernel and a disk. So it cannot answer these.

1. What does the Accord's load cost behind engines that are separate processes, in 0.2.0 and now?
2. Has the added delay fallen from [a median of 21 ms](where-the-time-goes.md#7-the-last-build-every-run-again), and what stands between it and the limit?
3. At 110,000 requests a second, answers and refusals took 2 to 5 s. Do they still?

## Method

121 VMs with 820 cores, on shared hosts: 64 of 8 cores with a tap and its gateway, 32 of 6 for generators, 18 vaults of 4 in three racks, four replicas of 8, and three checkers of 4. Their traffic goes through tunnels that use their own cores, with a round trip of 2 ms or more.
The load is 40,000 chats a second at 50 tokens a second, over HTTP/2 and HTTPS, and the busiest link has 1.9 times the mean. [The tools](../experiments/scale/README.md) ran each build for 15 s, in turn. Times are in ms, to the first token. Every sample matched, no answer was wrong, and no request failed.

**Each link's eight [stand-in servers](deployed-path.md) ran on its own host,** since the tunnels cannot carry a packet for each stock token. That is kinder than a real site: messages are full, and no network card interrupts. But the servers also compete for the link's cores.

**The machines were chosen.** In the last runs we measured each host's stolen time first. The calmest became the replicas and the busiest links, and the three worst generators were left out. [The first runs](#starved-replicas) show why.

## 1. The cost behind engines

The new build is `f98d7172`. The cores are the whole fleet's.

| | Gateways' cores | µs a token | Servers' cores | Taps' | Median | The median link's p99 | Refused, of 600,000 | Stolen |
|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 218, 218 | 26 | 133, 131 | 39, 40 | 93, 78 | 274, 234 | 0, 14 | 60, 38 |
| New, stock servers | 142, 141 | 17 | 137, 136 | 39, 41 | 37, 34 | 109, 91 | 3,054, 2,122 | 53, 43 |
| **New, with the plugin** | **83, 83, 82** | **9.8** | 28, 27, 27 | 57, 56, 57 | 24, 25, 24 | 45, 48, 46 | 25, 214, 54 | 79, 69, 67 |
| The new bare server, with the plugin | 89, with its HTTP | | 29 | | 9.9 | 41 | 0 | 69 |
| New, with the stand-in inside | 48, 48, 49 | 5.7 | | 61, 62, 62 | 22, 22, 20 | 41, 39, 36 | 70, 0, 0 | 89, 78, 71 |

All the nodes together took 271 cores in 0.2.0, and take 156 with the plugin. Vaults and replicas are 14 to 16 of those. The audit adds 66 to the bare server, and 14 to 15 ms to its median. That bare trial's tail was so long that we subtract no p99.

**The first two rows' hosts were nearly full.** So their delays are those of too few cores, and their frames are larger, which makes a token cheaper for the gateway and the tap. There the new build refuses 0.4 to 0.5% to keep the rest quick, where 0.2.0 lets everybody wait.

## 2. The delay

These have the stand-in inside, as [the earlier runs](where-the-time-goes.md) did. The bare server's median was 4.9, and its p99 23.

| In the order run | Added: median | p99 | Links' added p99: half, 90%, last | Retaining, mean | Committing | A batch in a replica | Frames a second | The audit's cores | Floor | Stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 17.5 | 98 | 24, 73, 275 | 7.6 | 7.7 | 2.1 | 12,400 | 67 | 3.6 | 72 |
| New | 17.3 | 96 | 27, 72, 317 | 8.6 | 5.8 | 0.85 | 14,100 | 70 | 3.6 | 89 |
| 0.2.0 | 19.4 | 89 | 34, 84, 215 | 8.6 | 7.3 | 1.9 | 10,900 | 63 | 3.3 | 85 |
| New | 17.3 | 89 | 27, 106, 361 | 8.5 | 5.4 | 0.80 | 14,200 | 70 | 3.2 | 78 |
| 0.2.0 | 17.0 | 57 | 24, 71, 425 | 7.3 | 6.5 | 1.9 | 11,800 | 63 | 3.5 | 64 |
| New | 15.1 | 59 | 22, 56, 101 | 7.6 | 4.8 | 0.75 | 14,700 | 73 | 3.1 | 71 |

**The aims were 13 at the median and 25 for the median link's p99, and both are missed.** [The commit](a-batch-in-a-replica.md) is 2 ms shorter in every pair. The whole is 0.2 to 2.1 shorter, and no gain at p99 is shown.
It costs 3 to 10 cores: a quicker commit shortens [the rests](rests.md), so there are a fifth more frames. Most of the fall from 21 ms is the choice of machines, since 0.2.0 has it too.

**The table,** for the new build's third trial:

| Stage | The least | A typical request | The slowest 1% | Nodes' means: half, 90%, last | Nodes' p99s: half, 90%, last |
|---|---|---|---|---|---|
| Waiting for a round | 0 | About 2.2, at 229 frames a second | | | |
| Retaining | 2.4 | 6.9 | 26 | 7.2, 10.0, 21 | 16, 31, 61 |
| of which encoding | | 0.5 | 3.2 | 0.6, 1.0, 1.6 | 1.9, 6.6, 16 |
| Committing | 2.4 | 4.2 | 22 | 4.1, 6.9, 20 | 10, 25, 62 |
| of which in a replica | | 0.7 | 3.4 | 0.7, 0.8, 0.8 | 3.1, 3.7, 3.7 |
| Releasing | 0 | 0.4 | 2.0 | 0.4, 0.7, 1.2 | 1.7, 3.9, 12 |
| **Added** | **4.7** | **15.1** | **59** | | 22, 56, 101 |

The least is two floors in a row, each a round trip and a sync, as measured with no audit running. Two of this trial's own floors are 6.2. With the plugin, encoding takes 0.8 and retaining 8.7.

| Hosts, without the busiest tenth | Computing | Kernel and interrupts | Stolen | Idle | Time with a task waiting for a core; for a disk | Packets and MB a second |
|---|---|---|---|---|---|---|
| Tap and gateway | 16% | 15% | 8% | 60% | 10%; 1% | 18,100; 28 |
| The same with servers that have the plugin | 25% | 16% | 7% | 51% | 18%; 1% | 16,300; 34 |
| Vault | 12% | 33% | 6% | 48% | 29%; 9% | 19,400; 19 |
| Replica (all four) | 11% | 23% | 2% | 60% | 17%; 4% | 37,400; 15 |

**Why the last were last.** Each of the six slowest links had 2.1 to 4.9 of its eight cores stolen.

**What stands in the way is now the vaults' packets.** Retaining takes over twice its floor. With only four links on nine vaults it took 3.5, beside a floor of 3.1, and the whole added 9.9. Here each vault has nine times those packets, and its machine spends twice as long in the kernel and the tunnel as in the vault.
So a frame must go to fewer vaults, or a site must have more of them. We tried neither. Waiting for [seven of nine](rests.md#spare-shards) gained 1 to 2 ms in one run, for a quarter more disk.

### Starved replicas

The first runs, at `9c92d877`, took the machines as they came. Two of the four replicas lost a fifth and two fifths of their cores, so every majority had a starved one. We then gave the same machines other roles.

| Added median | 0.2.0 | New | New, with seven of nine | Committing, mean: 0.2.0; new | Floor |
|---|---|---|---|---|---|
| As they came | 22.7, 23.1 | 24.2, 19.6 | 21.5, 19.6 | 11.6, 13.9; 13.4, 10.9 | 6.1 to 8.2 |
| Replicas on the calmest hosts | 17.3, 16.7 | 14.9, 16.0 | 13.7 | 7.0, 7.7; 5.1, 5.2 | 3.5 to 4.9 |

The second row's medians are of 44 links, since we lost the other generators' results. **A wrong guess** was that [the commit's 10 ms](where-the-time-goes.md#7-the-last-build-every-run-again) were all the replica's own doing. Two were, and the hosts were most of the rest.

## 3. Beyond the load

At 110,000 requests a second, with the stand-in inside, the median was 49 ms and the median link's p99 124. 0.5% were refused, and none failed. It had been 90, 421 and 14%, on other machines that were smaller.
**The p99 over all links was still 3.8 s,** and the worst link's 5.9 s. We did not trace that, nor time the refusals.
