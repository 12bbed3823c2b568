# The targets on many machines

**Its figures were replaced by [longer runs](last-runs.md).**

[Earlier runs](runs-on-many-machines.md) had their generators on the taps' machines, another ledger, and a generator whose collector made half of the gaps.

## The questions

One machine of 32 cores carries about 2,500 paced chats a second, and its nodes share one kernel and one disk. So it cannot answer these.

1. What does the audit add to 40,000 chats a second on 64 links, at 50 tokens a second, and in which stage? What does losing a replica, and then a rack, cost at that load?
   The last run spent 14 ms in a commit with 64 links, and 4 ms with 12. So fewer links would hide what we look for.
2. Can 32 links carry 12,500 requests and 560 MB a second, of which 15% are agents' calls?
3. Does one epoch of 144 million records close with 3,000 matches, over HTTPS, through three faults?
4. Is anything released lost when every machine loses power at once?

## The machines

All were VMs with AMD EPYC processors on shared hosts, whose speeds differ by up to a factor of two. Their traffic goes through tunnels that use their own cores, with a round trip of 2 to 3 ms.
Links are HTTPS, there are four replicas, and generators have machines of their own. Times are to the first token, in ms. The [floor](measuring.md) is a median, and stolen time is in cores.

**A pilot of two links** at 625 paced requests a second each showed what the tunnels can carry. One trial of 10 s each:

| Generators | Bare: p50, p99 | Audited |
|---|---|---|
| Elsewhere, HTTP/1.1 | 1,616, 3,455 | 607, 1,306 |
| Elsewhere, HTTP/2 with 100 streams a connection | 4.4, 11 | 20, 35 |
| On the tap's machine, HTTP/1.1 | 2.2, 7.6 | 38, 86 |

A packet for each token is too much even for the bare server. So **the paced runs below use HTTP/2**, which halves a tap's work. They cannot be compared with the earlier ones.

## 1. The Accord at a real pace: missed

121 machines with 708 cores: 64 with a tap and its gateway, 32 generators, 18 vaults, four replicas and three checkers. The busiest link has 1.9 times the mean. There are 200 samples every 10 s.

| Build | For | p50, p99 | The median link's p99 | Longest gap, p99 | Failed | Floor | Stolen | Mean retain, commit |
|---|---|---|---|---|---|---|---|---|
| Bare | 20 s | 5.8, 906 | 14 | 594 | 0 | 4.2 | 25 | |
| `494d8207` | 20 s | 37, 8,237 | 62 | 1,117 | 79 | 5.7 | 31 | 11.2, 13.3 |
| The same, with racks | 20 s | 39, 9,568 | 78 | 931 | 8 | 5.4 | 33 | 13.2, 12.7 |
| Bare, on other machines | 20 s | 5.4, 20 | 15 | 58 | 0 | 3.2 | 17 | |
| `4af9e68a`, with racks and two faults | 120 s | 39, 121 | 87 | 315 | 0 | not measured | 22 | 13.4, 13.4 |

In the first three rows a few hosts were saturated, with the bare server too. The second set of machines was better, so the last row is no gain of the code's.

In that row a replica's machine was destroyed at 50 s, and six vaults, a whole rack, at 80 s. The rack's gateways lived on. **None of 4,629,263 requests failed, and all 3,204 samples matched.**
Before the faults a second's p99 was 58 to 233 ms. It was 130 as the replica went, and 411 and then 247 as the rack went.

The audit adds 101 ms at p99, faults included, and takes over 90 cores. It adds 33 ms even at the median: 4 for the round, 13 for the vaults and 13 for the replicas, where each of the last two has a floor near 5.
Unpaced, on 64 links, both take 6. So the pace costs the rest. [Encoding a frame on several threads](agents-at-a-site.md) helped on one machine, and did nothing for the commit here. We have not run ten minutes.

## 2. A site of agents: missed

73 machines with 388 cores, 32 links and 18 vaults. It carried 12,500 requests and 566 MB a second, with none failed, and every sample matched. Trials of 20 s, in the order run:

| Build | Agents: p50, p99, the median link's p99 | Chats | Shards, MB/s | Floor | Stolen | The audit's cores |
|---|---|---|---|---|---|---|
| Bare | 13, 132, 47 | 5.9, 98, 23 | | 4.1 | 11 | |
| `91833662` | 47, 169, 86 | 30, 120, 59 | 77 | 5.5 | 18 | 51 |
| `494d8207` | 80, 268, 255 | 42, 108, 96 | 149 | 4.5 | 15 | 65 |
| `91833662` | 45, 114, 80 | 29, 80, 52 | 76 | 4.9 | 17 | 51 |

A few hosts set the bare server's p99, so subtracting it would flatter us. On the median link the audit adds 33 to 39 ms for agents, and 28 to 36 for chats.
An earlier trial of `494d8207`, on the Accord's first machines, gave 1,309 ms there, and showed [three faults that one machine had hidden](agents-at-a-site.md).

## 3. The long epoch: every verdict matched

With a build from just before `1391da5e`, on 72 machines with 240 cores. Sixteen had four taps and a gateway each, so there were **16 wrong clocks, and not 64**, from 46 minutes slow to 7 hours fast. There were 33 vaults. Hosts stole 8 cores on average. We ran no bare server, and measured no floor.

| Minute | Fault | Cost |
|---|---|---|
| 3 | A tap is killed | 370 requests on its machine. No other of 150,608,202 failed |
| 7 | A vault's machine is destroyed and replaced | It had rebuilt 2.0 million shards after about 200 s |
| Between 41 and 51 | Another vault's machine is lost by accident, and stays down | |
| 60 to 62 | A checker is cut off, from 17 s after the seal | We had meant it to span the seal |

The root covers 145,673,958 exchanges. All 3,000 samples matched, within 43 s of the seal, and the bundle verifies offline. The tap's outage is the only finding. All 5,925 receipts that we checked were sealed or committed.
The first token took 21 ms at the median, and 67 at p99. Gateways and taps took 16 cores each, vaults 9 and replicas 4.

## 4. Power loss: nothing lost

At `4af9e68a`, four machines lost their unsynced writes and their processes at once, five times in 150 s. The load was 60 paced requests a second, 15% of them agents', with a receipt for every release and `hold=2`.
All 10,133 saved receipts were sealed, those of cut streams included, and all 11,400 samples matched. The only findings were 20 outages. The run was too short for a [chapter](chapters.md), and their syncs have changed since.
