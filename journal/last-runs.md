# The targets at full length

[The first runs](targets-on-many-machines.md) were short, and left these questions. One machine cannot answer them, for the reasons given there.

1. With 64 paced links, retaining and committing each take 13 ms, over a floor of 5. Where do the other 16 go? This needs execution traces of each role under that load.
2. What do the Accord and a site of agents add over ten minutes, once that is mended?
3. Does the long epoch close with 64 wrong clocks, and not only 16?
4. Does a power loss still lose nothing, now that old epochs go into chapters?

The machines were of the same kind as before: VMs on shared hosts, whose speeds differ by up to a factor of two, and whose traffic goes through tunnels that use their own cores.
So paced loads again use HTTP/2. Generators had machines of their own. The long epoch ran at the same time as the other runs, on other VMs.
Times are in ms, to the first token unless a column says otherwise. The floor is a median, and stolen time is in cores.

## 1. Where the time went

A traced run of `a619136d` showed that [a tap spent 4 ms on a frame before its records left](frame-in-the-tap.md), and that
[two slow vaults of eighteen set the time to retain](retaining-a-frame.md). That build ("old") and `4ce6225b` ("new") then ran in turn on 121 machines,
with racks, at 40,000 paced chats a second. Each trial took 15 s, with its own build's generator. No request failed, and every sample matched.

| In the order run | p50, p99 | The median link's p99 | Whole answer, p99 | Longest gap, p99 | Mean retain, commit | The audit's cores | Floor | Stolen |
|---|---|---|---|---|---|---|---|---|
| Bare | 5.2, 23 | 15 | 24 | 68 | | | 3.7 | 11 |
| New | 25.1, 103 | 96 | 57 | 108 | 8.4, 7.5 | 80 | 3.2 | 12 |
| Old | 28.3, 72 | 50 | 72 | 71 | 8.4, 9.1 | 89 | 3.9 | 16 |
| New | 24.3, 67 | 42 | 91 | 87 | 7.8, 7.1 | 81 | 3.1 | 14 |
| Old | 27.9, 101 | 47 | 106 | 99 | 8.7, 8.9 | 88 | 3.5 | 13 |
| New | 23.5, 48 | 39 | 53 | 65 | 6.8, 7.2 | 82 | 3.2 | 12 |
| Old | 26.0, 51 | 42 | 51 | 62 | 7.3, 8.3 | 89 | 3.1 | 10 |
| New, `GOGC=300` | 22.9, 45 | 37 | 46 | 60 | 6.8, 6.7 | 82 | 3.0 | 9 |
| New | 23.6, 59 | 37 | 73 | 75 | | | 3.2 | 16 |
| New, `GOGC=300` | 23.0, 73 | 36 | 105 | 100 | | | 3.1 | 14 |
| New | 22.0, 48 | 32 | 50 | 65 | | | 3.0 | 12 |
| New, `GOGC=300` | 21.8, 43 | 33 | 45 | 56 | | | 3.0 | 10 |
| Bare | 4.9, 25 | 10 | 25 | 74 | | | 3.5 | 9 |

**The changes gained about 3 ms at the median and 8 cores, and nothing that shows at p99.** That follows the stolen time on a few hosts. The same old build had a median of 35 on another set of machines,
so most of the fall from the first runs' 101 ms added is the machines', and no gain of ours. Every build also grew quicker as the machines aged, for a reason that we did not find.
We took the first trial with rarer collections for a gain, since it added only 22 ms. Two more pairs showed none, so the default stays.

## 2. Ten minutes of each: both missed

Both ran `40ae79d3`, with racks, and 200 samples every 10 s.

**The Accord** ran on the same machines, just after the last bare trial. A replica fell silent after 487 s, and six vaults, a whole rack, after 537 s. The rack's gateways lived on.

| | p50, p99 | Whole answer, p99 | Longest gap, p99 | Answered | Refused or failed | Matches | Stolen |
|---|---|---|---|---|---|---|---|
| Audited | 24.8, 55.9 | 58.7 | 93.9 | 23,837,999 | 0 | 12,613 of 12,613 | 12 |
| Added | 20, 31 | **34** | 20 | | | | |

Most seconds had a p99 of 40 to 60 before the faults, and three had 260 to 313. The replica's loss does not show. The rack's gave one second of 355, and then mostly 55 to 110.
The floor could not be measured without that replica. The median link adds 39 ms, which is more than the whole does, since a few hosts set the bare server's p99.

About 11 ms of the median's 20 are the design's on this network: half a round, and two round trips with their syncs. Most of the rest is a frame's work in the gateway and the tap, and the wait for the eighth vault of nine.

**A site of agents** ran on 73 of those machines, with 32 links. It carried 12,500 requests and 568 MB a second. None of 7,439,079 failed, and all 12,803 samples matched.

| | Agents: p50, p99, the median link's p99 | Chats | Chats' whole answer, p99 | Floor | Stolen |
|---|---|---|---|---|---|
| Bare, for 20 s | 10.6, 49, 30 | 5.2, 31, 15 | 30 | 3.6 | 7 |
| Audited | 39.9, 92, 81 | 23.1, 56, 43 | 60 | 3.2 | 9 |
| Added | 29, **43**, 51 | 18, 25, 28 | **29** | | |

The audit took 57 cores. An agent's first token still waits for two writes in a row, and [overlapping them is unsafe](agents-tail.md).
Gateways wrote 174 MB of shards a second, against 76 in the first runs' 20 s without racks. That is well over the storage target. We think that it is because shared text is written again every few epochs,
which here took 10 s and not five minutes. **So the storage target is not shown on many machines.**

## 3. The long epoch: every verdict matched

`8d6e254c` ran on 120 machines with 292 cores, at 40,800 unpaced requests a second. Each of 64 had a tap and a gateway, and its own wrong clock, from 45 minutes slow to nearly 7 hours fast.

| Minute | Fault | Cost |
|---|---|---|
| 1 | A tap is killed | 160 requests on its link |
| 1 | A vault's machine is destroyed, and then replaced | It rebuilt 410,484 shards |
| 45 | The busiest tap's machine is lost by accident, for good. We do not know why; the next busiest used 0.6 GB of its 12 | 1,089,007 requests on its link, since generators do not fail over |
| 59.6 to 61.6 | A checker is cut off, across the seal and all the verdicts | Nothing |

No other link lost a request. The root covers **145,259,441 exchanges, and all 3,000 samples matched,** about 31 s after the draw. The bundle verifies offline, and all 6,692 receipts that we saved were sealed.
The findings are the first tap's outage, and the lost tap's gap and budget. The first token took 17.7 ms at the median and 52 at p99, where the bare server took 3.2 and 10. The floor was 3.1, and 5 cores were stolen.

## 4. Power loss: nothing lost

At `9bf925ae`, four machines lost their unsynced writes and their processes at once, six times in 165 s. Links were cleartext, epochs took 3 s, and a chapter had eight of them.
The load was 60 paced requests a second, 15% of them agents', with a receipt for every release and `hold=2`.
All 8,388 saved receipts were sealed, those of cut streams included, and all 6,000 samples matched. The only findings were 12 outages.
