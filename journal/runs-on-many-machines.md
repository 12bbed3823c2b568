# The runs on many machines

This is the record of our own measurements on separate machines, each with its commit. **All but [the last section's](#over-https-with-the-floor) are over cleartext HTTP**, and the model is unpaced unless a pace is given.
[docs/performance.md](../docs/internals/performance.md) has the current figures. Those include HTTPS, and they supersede the cleartext ones where the two overlap.
The deployment guide has the [current advice on sizing](../docs/operate/policy.md#sizing).

Tapseal is sized for [a fleet](main-job.md) of 12,000 accelerators that serves 40,000 requests a second over 64 links, under a treaty called the Accord.
These are six tests of that size and beyond, on separate machines, deployed with `tapseal rehearse` and `tapseal up`. [experiments/scale](../experiments/scale/README.md) has the
commands, and [scale.md](scale.md) says what broke. The figures for one machine are in [an entry of their own](runs-on-one-machine.md).

The machines were small virtual ones, on shared hosts with AMD EPYC processors, each with one virtual disk. Their traffic went through tunnels that use
their own cores. Processors differed by up to a factor of two, and **how much time the hosts stole decided the latency more than anything else did**, so it
is given for each run. Load was [the reference load](load.md), open-loop, sent from beside each tap, with every answer and receipt checked. Every run is reported, with its commit.

| Run | Result | Missed |
|---|---|---|
| [One real epoch](#one-real-epoch) | 145 million exchanges under one root, through four faults; 3,000 of 3,000 match | 26.4 ms added at p99, not 25; 58 in an earlier run |
| [Three times the load](#three-times-the-load) | 120,700 requests a second for five minutes, with 13 ms added at p99 | |
| [400,000 streams](#400000-open-streams) | 406,000 held for five minutes, none unanswered | 34 ms added to first token at p99, not 25, and 86 on busier hosts. Gaps miss too |
| [Ten times, commit and seal only](#ten-times-the-commit-and-seal-path-alone) | 1,024 lanes and 400,000 records a second on one group of replicas | p99 is 180 ms |
| [Power loss everywhere](#power-loss-on-every-machine-at-once) | five times at 40,000 requests a second, and ten at less; nothing released was lost | |
| [Three sites](#replicas-in-three-sites) | 40,000 requests a second; a commit takes 23 ms at 20 ms apart; losing a site costs no request | |

## One real epoch

At `9ef9749`, on 50 machines with 214 cores: 16 of 8 cores with four taps and a gateway each, 28 vaults of 2 (with `GOMAXPROCS=3`), three replicas of 8, and three checkers of 2,
one of them with the office. The taps' clocks were up to seven hours fast or slow, and each machine's busiest link had 2.6 times the traffic of its quietest.
Load ran for 62 minutes, at 40,262 requests a second. We chose these machines from 59, for how little their hosts stole in a short trial. In the hour they stole 8 cores on average.

| Minute | Fault | What clients saw |
|---|---|---|
| 6 | A tap is killed | 102 requests failed or were refused. None did at any other time, of 149 million |
| 15 | A vault's machine is destroyed, and replaced with an empty one | Nothing. It had rebuilt 5.6 million shards 6 minutes after it started |
| 26 | A replica loses power for 30 s | The p99 rose by about 10 ms. It had checked its 6.9 GB and caught up 24 s after starting |
| 59 to 62 | A checker is cut off, across the seal | Nothing. It cast its 3,000 votes afterwards |

| | Required | Measured | | Earlier, at `c40b0ff` |
|---|---|---|---|---|
| Exchanges under the root | 144 million | 144,993,185 | met | 144,888,737 |
| Added at p99: first token, longest gap, total | 25 ms | 26.4, 8.4 and 26.4 ms | **missed** | 57, 11 and 58 ms |
| Root published after it was due | 2 s | 0.05 s | met | 0.04 s |
| 99% of verdicts, after the seal | 60 s | 22 s | met | 30 s |
| All verdicts | 15 minutes | 22 s, and all match | met | 34 s, and all match |
| The tap's gap | an outage | an outage, and the only finding | met | the same |
| Sampled receipts | all verify | 70,093 of 70,093 are sealed | met | 140,562 of 140,562 |
| Retention over raw text | 0.75 | 0.63: 494 GB for 787 GB | met | 0.61 |
| Freed afterwards | | 15 GB were left two minutes later, about what the next epoch had written | met | 19 GB |

The whole answer took 14.7 ms at the median, 28.8 at p99 and 45.7 at p99.9. The bare server took 0.9, 2.4 and 3.9 ms, in 10 s on 14 of the same machines. The machines' own p99s went from 21.7 to 41.0 ms,
and ten of the sixteen were within the limit. On average a frame waited 5.4 ms for the vaults and 3.6 for the replicas; most of the rest is the wait for its round.
During the 20 s of the reveal a second's p99 was about 45 ms, and 60 at worst. Pruning could not be seen. Three times a second's p99 passed 100 ms: once during the vault's repair, and twice away from any fault. The worst, 797 ms, came from
one machine, and we do not know why.

The evidence bundle is 3.6 MB, and verifies offline. Each replica held 16 GB, in 243 MB of memory at most.

The earlier run had 75 machines with 304 cores, whose hosts stole 19. Its median was 20 ms, and for the 30 s of its reveal the p99 was 1 to 2 s. [The journal](scale.md#the-reveal-of-a-large-epoch-stalled-serving)
has that stall's cause and cure. The hosts differ as well as the code, so the rest of the gain cannot be credited to either.

## Three times the load

At `7e3495b`, on 97 machines with 704 cores: 64 of 8 cores with a tap and a gateway each, 27 vaults of 6, three replicas of 8, and three checkers of 2.
These hosts were quiet, and stole about one core in all. The one that we looked at had a recent processor, of family 26. Epochs lasted 100 s, with 300 samples; the three that closed had 34 million exchanges, and all matched.

| Machines with load | Requests a second | For | Unanswered | Total, p50 and p99 |
|---|---|---|---|---|
| 64, bare | 120,700 | 10 s | 0 | 0.8 and 2.0 ms |
| 16 | 28,400 | 8 s | 0 | 9.7 and 14.1 ms |
| 32 | 60,500 | 8 s | 0 | 9.3 and 13.7 ms |
| **64** | **120,700** | **5 minutes** | **0 of 36,208,118** | **9.6 and 14.6 ms** |
| 64 | 201,000 | 8 s | 0 | 10.0 and 14.9 ms |
| 64 | 300,300 | 8 s | 0 | 10.4 and 16.5 ms |
| 64 | 401,700 | 8 s | 0 | 11.0 and 22.7 ms |

The rate grows with the machines, and latency stays put. The last three rows are short bursts, and their epoch was not audited to its end.

**The next bottleneck** for more requests is the gateways' machines. From 120,000 to 400,000 a second, the gateways went from 43 cores to over 100, while the vaults stayed
near 21 and the replicas near 7: their work follows frames, and frames follow links. For more links it is the replicas, which check a signature for each
batch of each lane. Seen from outside, theirs were already the busiest machines, at 63 to 71% against a median of 31%.

## 400,000 open streams

**The streams are carried, but not within 25 ms.** Both runs used `--pace 20`, with every answer streamed, and one tap, its gateway and its load generator on each of 64 machines of 8 cores.

| p50 and p99, ms | | Bare | Audited | Added at p99 |
|---|---|---|---|---|
| `7e3495b`, five minutes, 1 core stolen | First token | 2.2 and 4.3 | 14.5 and 38.6 | **34** |
| | Longest gap in each stream, of which 50 is the pace | 51.3 and 79.9, overstated | 58.7 and 103.7 | **unknown** |
| `0ec58d5`, 20 s, 19 cores stolen | First token | 1.9 and 6.1 | 24.7 and 91.7 | **86** |
| | Longest gap | 52.4 and 72.3 | 65.9 and 121.1 | **49** |

The first run, on the machines of the one above, kept 404,000 to 409,000 streams open with 38,600 requests a second, up to 9,300 on one tap. All 11,201,075 that ended in that time were answered, and
all 900 challenges matched. Taps took 91 cores, gateways 40, vaults 18 and replicas 7. The largest tap took 214 MB. We first reported its gaps as met, at 24 ms added. But the generator
[counted its own shutdown as a gap](paced-streams.md#the-generator-flattered-us), which weighed most on the bare run of 15 s. More than one stream in a thousand had a gap of a second,
when [three links waited for their vaults](paced-streams.md#the-gaps-of-a-second).

The second had 414,000 streams, 4,900 to 7,900 on a tap, and 15 vaults of 4 cores. Its code is [faster on one link](paced-streams.md), but its hosts were far busier: taps took 124 cores for much the same work. It was
plainly a miss, so we stopped it 20 s after its warm-up, with no request failed and before any seal. The machines' own p99s to first token went from 26 to 143 ms, with 36 in the middle. Its bare run was on 16 of them.

What runs out is the processor. Each token is a write to a socket and a small packet, and the generator beside the tap costs as much again. On a quiet 8-core machine at `8869897`, the p99 to first token was 21 ms with 6,200 streams,
34 with 9,600 and 163 with 12,600. Generators on machines of their own, or more links, are what we would try next.

## Ten times: the commit and seal path alone

No model, vault or HTTP took part: 1,024 lane writers, each with its own key and connections, opened lanes in the ledger and appended records to three whole replicas
of 8 cores each, for a minute. It is `commitpath write --rehearsal`, on four machines of 8 cores. Its commit was not recorded, but is older than `1e15ad0`, and so than [pipes](pipes.md).

| Records a second | Commit, p50 | p99 | Worst | Root published after due | A replica |
|---|---|---|---|---|---|
| 399,900 | 87 to 93 ms | 178 to 186 ms | 346 ms | 1.1 to 2.3 s | 5.3 cores, under 400 MB |

One group carries the rate, so we did not shard it. But it is at its limit of about 26,000 batches a second, and keeps up only by making batches larger and later.
To hold 25 ms with 1,024 links would take larger replicas, or several groups.

## Power loss on every machine at once

Every machine lost its unsynced writes and all its processes, all within one second, and was started again a second later. One client was outside, and asked for a receipt with every release.

| Commit | Load | Losses | Receipts, all sealed | Challenges, all match | Findings |
|---|---|---|---|---|---|
| `e07efe1` | **40,000 requests a second, 64 links** | 5 | 52,463 | 5,013 | 320 outages |
| `d20f49b` | 1,000 requests a second, 8 links | 5 | 87,942 | 16,020 | 40 outages |
| `4444432` | 60 a second, paced, so that streams were cut in the middle; 2 links | 5 | 3,051 | 45,345 | 10 outages |

The first row's cluster had 38 machines with 160 cores: 16 of 6 cores with four taps and a gateway each, 18 vaults of 2, three replicas of 8, and one of 4 for the checkers and the office. Its load came from beside the taps, and
died with them. It was between 39,400 and 40,500 a second before each loss. The receipts are those of the outside client, which added 600 a second over all the links. Five epochs sealed 3.3 million exchanges, and each tap had one outage for each loss.

So few samples would catch a vault that lost its last second, but not one that lost only its last frame. The last row is for that: it drew about ten samples for each exchange, so that next to every record was opened.

## Replicas in three sites

At `e07efe1`, on the same 38 machines, with 64 links and 40,000 requests a second. The sites were 20 ms apart and lost 0.1% of packets each way. The taps and the vaults were beside one replica.

| | For | Unanswered | Mean commit | Total, p50 and p99 | The worst second's p99 |
|---|---|---|---|---|---|
| One site, just before | 12 s | 0 of 478,318 | not recorded | 10.0 and 19.8 ms | 27 ms |
| Three sites | 12 s | 0 of 480,734 | 22.4 to 23.3 ms | 30.2 and 37.3 ms | 39 ms |
| The near replica cut off for 12 s, and then a far one | 42 s | 0 of 1,684,052 | | 30.9 and 45.5 ms | 76 ms |

Distance adds one round trip, and no more. Samples were drawn at the Accord's rate, and the 150 that were drawn by the end all matched. The only findings were for the taps that we restarted between trials.
An earlier run at `956de08`, with 8 links on busier hosts, also lost no request. Its p99 went from 35 ms to 44 on one gateway's machine, and from 36 to 70 on the other.

## What it costs

Cores are each role's processor time, as its kernel counts it. Gateways include the stand-in model.

| Cores for each 1,000 requests a second | Taps | Gateways | Vaults | Replicas | Checkers and office | All |
|---|---|---|---|---|---|---|
| 40,000 a second, `9ef9749` | 0.32 | 0.59 | 0.21 | 0.15 | under 0.01 | 1.3 |
| 40,000 a second, `c40b0ff`, on contended hosts | 0.49 | 0.80 | 0.57 | 0.16 | under 0.01 | 2.0 |
| 120,000 a second, `7e3495b`, on quiet ones | 0.16 | 0.36 | 0.17 | 0.06 | under 0.01 | 0.75 |

Their hosts, which measure from outside, saw the median machine of the later hour 51% and 52% busy, at minutes 6 and 47, and the busiest 69% and 67%. That includes the tunnels, the load generators and
the hosts' own work. For each 1,000 requests a second, an hour stores 12 GB across the vaults and 0.39 GB on each replica.

**As a share of the fleet.** The hour's audit took 51 cores with the stand-in model, or one core for every 235 of the 12,000 accelerators. Three checkers replay 9,000 answers an hour, against 144 million served:
0.006% of the fleet's work. A real replay may have to fill a batch with dummy rows to repeat its shape, and with batches of 256 that would be 1.6%.

## Sizing

| Role | For the Accord's load | It grows with |
|---|---|---|
| Tap | 1 core and 256 MB, unpaced. At a real model's pace, 1 core for every 3,000 to 4,500 open streams | requests, and above all releases |
| Gateway | 1 core for each link, beside the model | bytes of prompts, which it compresses |
| Vaults | At least 9, with 600 GB in all for hourly epochs. Prefer dozens, each with 2 to 4 cores, so that one refills in minutes. Their disks write twice what they store. Keep neighbours in the accord on different hardware | bytes, and the epoch's length |
| Replica | 8 cores for 64 links. 16 GB for each hour that is unfinished or in the receipt window, and 4 MB an epoch for ever | links, not requests |
| Checker, office | 2 cores each, beside the replayers | samples |

Leave machines half idle. Wherever less than a quarter was free, or a host stole time, the p99 doubled: a request wakes some two dozen threads on its way.

## Over HTTPS, with the floor

These runs followed [a timetable](../experiments/scale/README.md), on VMs with AMD EPYC processors of family 26. All have four replicas, and 200 samples every 10 s. Each trial is 10 s, after 9 or 10 s of warm-up, or 2.5 s between the steps of a ramp.
Every epoch that held a trial's answers was awaited, and every verdict was a match. Times are to the first token, in ms, over all links together. The [floor](measuring.md) is the median of the same trial, and stolen time is in cores, over all the hosts.
Trials are listed in the order run, and none is left out.

### Twenty machines

Six hosts of 8 cores had the taps, their generators and the gateways. Nine vaults had 2 cores each, four replicas 3, and the office and checkers 4. **The hosts were busy**: they stole up to a fifth of the 82 cores.

**Flat out, 7,500 requests a second on 12 links**, of which the busiest has 24%. A gateway was mostly on another host than its tap. The variants are those of [rounds.md](rounds.md).

| Build | p50, p99 | Floor | Added at p50, in floors | Stolen | The audit's cores | Frames a second | Mean retain, commit |
|---|---|---|---|---|---|---|---|
| Bare | 1.1, 8.4 | 4.1 | | 6.5 | | | |
| `ef129ae` | 19.6, 59 | 3.7 | 5.0 | 7.5 | 7.7 | 1,325 | 7.0, 5.1 |
| `172f2ec`, with rounds that follow the vaults | 16.7, 34 | 3.1 | 5.1 | 7.5 | 7.5 | 1,455 | 5.0, 3.9 |
| Rounds of 4 ms | 12.1, 22 | 2.5 | 4.3 | 3.4 | 9.2 | 2,852 | 4.2, 3.1 |
| That, with four frames in flight and no wait to gather shards | 19.6, 50 | 4.4 | 4.3 | 13.8 | 10.2 | 2,742 | 5.9, 5.5 |
| Frames that leave as soon as they can | 15.2, 49 | 4.0 | 3.5 | 8.6 | 10.7 | 4,117 | 4.5, 5.4 |
| Retaining and committing at once, which is unsafe | 12.9, 57 | 4.1 | 2.9 | 10.8 | 9.7 | 2,686 | 5.3, 5.9 |
| Whole copies in place of 6+3 | 12.3, 27 | 3.0 | 3.7 | 5.0 | 8.0 | 2,848 | 3.6, 4.2 |
| Bare, ten minutes later | 0.9, 3.7 | 4.7 | | 1.8 | | | |
| `ef129ae` | 15.3, 29 | 2.6 | 5.7 | 4.6 | 8.3 | 1,486 | 4.8, 3.1 |
| `64e28c8`, with rounds of 4 ms | 17.1, 65 | 2.7 | 6.1 | 9.9 | 9.3 | 2,358 | 7.9, 3.9 |
| That, with 3 gateways in place of 12 | 19.4, 51 | 2.6 | 7.1 | 9.5 | 6.5 | 1,510 | 7.2, 4.5 |
| `ef129ae` | 16.5, 40 | 2.6 | 6.0 | 6.8 | 8.3 | 1,440 | 5.7, 4.0 |
| `64e28c8` | 23.2, 74 | 4.9 | 4.6 | 15.6 | 10.1 | 2,393 | 7.5, 7.2 |
| That, with 3 gateways | 33.9, 94 | 2.9 | 11.5 | 15.0 | 6.7 | 1,336 | 13.3, 5.4 |

The p99 follows the stolen time, and not the build. The floor explains only part of that, because it needs three of four replicas and one tap's host, while an answer also needs its gateway's host and seven of nine vaults.
With its gateway on another host, an answer makes three round trips and two syncs, which is nearly three floors before any wait for a round.
Sharing a gateway among four links saves three cores, but was slower at the median in both pairs, and one bad host then delays four links.

**At 50 tokens a second.** Our first layout was a mistake. With the same 12 links, three hosts had no idle time even for the bare server, whose p99 was 344 ms. `172f2ec` had 434 ms, and `ef129ae` and the five variants 3.5 to 5.6 s.
A tap and its generator take four to five cores for each 1,000 paced requests a second. So we halved the load: 3,750 a second on 6 links, each with its gateway on its own host, and the busiest at 1.5 times the mean.

| Build | p50, p99 | The median link's p99 | Longest gap, p99 | Floor | Stolen | The audit's cores |
|---|---|---|---|---|---|---|
| Bare | 2.7, 23 | 6.6 | 81 | 7.4 | 7.5 | |
| `ef129ae` | 21.3, 60 | 33 | 65 | 3.0 | 3.8 | 7.5 |
| `64e28c8` | 19.2, 58 | 39 | 102 | 3.7 | 5.0 | 8.3 |
| That, with 2 gateways | 25.6, 53 | 50 | 113 | 5.3 | 6.4 | 5.8 |
| `ef129ae` | 22.6, 70 | 33 | 68 | 3.6 | 4.2 | 7.3 |
| `64e28c8` | 22.5, 64 | 39 | 83 | 5.7 | 7.2 | 7.8 |
| That, with 2 gateways | 34.2, 83 | 78 | 106 | 3.8 | 4.8 | 5.4 |
| `ef129ae` | 20.5, 42 | 36 | 92 | 4.4 | 2.6 | 6.7 |
| `64e28c8` | 14.9, 36 | 25 | 56 | 2.6 | 2.6 | 7.6 |

The bare trial had the most stolen time of all, so subtracting it would flatter the others.

**What refuses first.** Flat out, on those 6 links, with the busiest at 1.2 times the mean:

| Requests a second on the mean link | `64e28c8`: p50, p99 | Refused | Stolen | `ef129ae`: p50, p99 | Refused | Stolen |
|---|---|---|---|---|---|---|
| 625 | 11.1, 27 | 0 | 6.5 | 15.0, 44 | 0 | 7.3 |
| 3,750 | 11.4, 45 | 0 | 5.6 | 18.0, 63 | 0 | 8.9 |
| 6,250 | 13.9, 70 | 0 | 6.7 | 18.4, 92 | 0 | 7.5 |
| 8,750 | 13.5, 184 | 4.9% | 7.2 | 18.9, 95 | 0 | 4.3 |
| 11,250 | 15.9, 159 | 9.2% | 6.5 | not run | | |

We expected a shared role to run out. None did: the vaults stayed under 3 cores, and the replicas at 2 or less. All of the first refusals were one tap's own shedding, on a host that lost 3.2 of its 8 cores to the hypervisor.
In that same trial a quiet host carried more, with 3.3 cores idle. So a fleet that refuses while four fifths of its cores are idle is showing its worst host, or its busiest link. A link cannot borrow another's cores.

### Eighty-nine machines

622 cores: 64 hosts of 8, each with a tap, its gateway and its generator; 18 vaults of 4; four replicas of 8; and three checkers of 2. The new build is `294964a`. The hosts were busy again.
We planned three pairs of each comparison, and a trial with rounds of 8 ms. Starting the machines took so much of our time on them that only these were run.

| 40,000 requests a second | Build | p50, p99 | The median link's p99, and the worst's | Longest gap, p99 | Floor | Stolen | The audit's cores | Frames a second | Mean retain, commit |
|---|---|---|---|---|---|---|---|---|---|
| Flat out; the busiest link has 7 times the mean | Bare | 1.0, 4.3 | 3.2, 16 | 1.4 | 4.1 | 16 | | | |
| 50 tokens a second; the busiest has 1.9 times | Bare | 2.3, 19 | 7.0, 67 | 90 | 4.1 | 30 | | | |
| | `ef129ae` | 37.2, 155 | 66, 641 | 164 | 5.8 | 41 | 77 | 5,259 | 11.4, 12.8 |
| | New | 38.5, 129 | 66, 203 | 116 | 9.8 | 46 | 71 | 13,919 | 10.5, 16.4 |
| | `ef129ae` | 34.3, 1,633 | 60, 1,762 | 100 | 6.0 | 31 | 72 | 5,394 | 9.4, 13.1 |
| | New | 33.4, 103 | 61, 176 | 117 | 8.1 | 37 | 71 | 14,655 | 8.8, 14.2 |
| Flat out, as in the first row | `ef129ae` | 17.7, 39 | 28, 127 | 10 | 3.9 | 31 | 45 | 7,735 | 5.7, 6.0 |
| | New | 21.1, 41 | 34, 109 | 10 | 6.0 | 43 | 54 | 14,617 | 7.4, 10.1 |

No request was refused or failed. The paced links are less uneven than the reference load's, whose busiest would need some 20 cores for its tap and generator alone.

**Flat out, the new build was slower, and the target of three floors is missed.** It added 20.1 ms at the median, and the old one 16.7. By each trial's own floor that is 3.4 floors against 4.3, but the gain is false:
the floor was higher in every trial of the new build, whose frames load the same hosts and disks. By the bare trial's floor, it is 5.0 against 4.1.
Rounds of 4 ms had won with six links. With 64 they doubled the frames, and the longer waits for the vaults and the replicas took more than the shorter round gave. The hosts also stole more in each of the new build's trials,
perhaps because every message wakes an idle core. So we suspected that a large fleet wants rounds of 8 ms, though that rested on one pair. [The next run](#fifty-one-machines) tried them.

**At 50 tokens a second, the target of 25 ms is missed by far.** The new build added 109 and 84 ms at p99, and the old one 136 and 1,614. The worst link is better, and the median link is the same.
The busiest hosts had a tenth of their time left, and the generators took 123 cores, more than the new taps' 112. Even the bare server's streams had gaps of 90 ms.

**The most that it carries is 320,000 requests a second**, where the target is 400,000. This ramp followed the last row above, on the same cluster, with the busiest link at 1.9 times the mean. The old build was not ramped.

| Requests a second | p50, p99 | The median link's p99 | Refused | Floor | Stolen | Cores: gateways, taps, vaults, replicas |
|---|---|---|---|---|---|---|
| 40,000 | 22.3, 54 | 36 | 0 | 7.2 | 41 | 45, 22, 10, 9 |
| 240,000 | 28.8, 79 | 52 | 0 | 6.7 | 44 | 99, 40, 14, 9 |
| **320,000** | **31.9, 83** | 57 | **0 of 3,201,942** | 6.9 | 44 | 125, 46, 15, 10 |
| 400,000 | 36.9, 756 | 68 | 0.4% | 6.4 | 38 | 146, 50, 15, 10 |

The limit is twice the p99 at 40,000, and a poor p99 there makes that easy: by the other trial's 41 ms, 320,000 would just miss. Each step lasted only 10 s.
At 400,000, every refusal was on the two busiest links, at 11,700 and 10,200 requests a second. Their hosts were not stolen from, and had about a tenth of their time left, with the gateway and its stand-in model taking 3.7 of the 8 cores.
Gateways on hosts of their own, for those few links, are what we would try next. The nine epochs held 13.3 million exchanges, and all 1,800 challenges matched.

### Fifty-one machines

This run asked whether rounds of 8 ms undo that loss. **They do, but the new build is only level with the old one: neither load shows a gain.** The new build is `7b94202`.

318 cores, on fresh machines: vaults, replicas and checkers as above, and 26 hosts of 8 for the 64 links. Each of those had one to three taps, with their gateways and generators. The median one was 47% to 67% idle.
The hosts stole 7% to 14% of all cores from the audited trials, and each of those had a machine with less than a third of its time left. No request was refused or failed.

**Flat out, 40,000 requests a second**, with the busiest link at 7 times the mean. "With the wait" puts back a vault's wait of 1 ms for other gateways' shards, which `3d7080a` removed.
The first three pairs disagreed, so we added the last three, in the opposite order. They ran after the paced trials.

| Build | p50, p99 | The median link's p99 | Longest gap, p99 | Floor | Stolen | The audit's cores | Frames a second | Mean retain, commit |
|---|---|---|---|---|---|---|---|---|
| Bare | 0.9, 6.0 | 2.7 | 1.5 | 4.4 | 20 | | | |
| `ef129ae` | 21.4, 44 | 40 | 12 | 6.4 | 39 | 34 | 6,404 | 7.4, 7.5 |
| New | 14.5, 49 | 25 | 9.5 | 2.9 | 27 | 34 | 7,894 | 5.4, 4.4 |
| New, with the wait | 17.6, 64 | 35 | 11 | 3.7 | 46 | 35 | 7,830 | 7.5, 5.5 |
| `ef129ae` | 15.6, 68 | 28 | 9.8 | 3.8 | 36 | 36 | 7,416 | 5.9, 5.0 |
| New | 16.8, 53 | 33 | 10 | 3.9 | 37 | 35 | 7,889 | 6.1, 6.2 |
| New, with the wait | 15.9, 45 | 26 | 9.8 | 3.9 | 27 | 33 | 7,917 | 5.5, 5.1 |
| `ef129ae` | 27.4, 67 | 53 | 13 | 6.9 | 40 | 33 | 7,020 | 6.8, 14.2 |
| New | 16.5, 52 | 34 | 10 | 5.1 | 35 | 35 | 7,906 | 5.9, 6.2 |
| New, with the wait | 18.0, 50 | 32 | 11 | 2.7 | 35 | 34 | 7,898 | 8.0, 4.6 |
| New | 27.3, 74 | 46 | 13 | 9.9 | 39 | 34 | 7,857 | 7.9, 14.7 |
| `ef129ae` | 21.0, 64 | 37 | 12 | 4.8 | 40 | 34 | 7,023 | 6.6, 8.2 |
| New | 14.7, 43 | 28 | 9.5 | 3.0 | 32 | 35 | 7,913 | 5.5, 4.3 |
| `ef129ae` | 14.8, 63 | 23 | 9.7 | 2.6 | 29 | 35 | 7,530 | 5.5, 4.4 |
| New | 15.7, 47 | 31 | 10 | 3.5 | 35 | 36 | 7,898 | 5.6, 5.1 |
| `ef129ae` | 15.3, 48 | 26 | 9.6 | 2.8 | 26 | 35 | 7,571 | 5.5, 4.6 |

Over six trials each, the medians are 16.1 and 51 ms for the new build, and 18.3 and 63 for the old. That looks like a gain, but the new build had the lower p50 in only three of the six pairs, and the lower p99 in four.
Every p50 over 20 ms came with a high floor. Where the floor was under 4 ms, the old build took 14.8 to 15.6 ms, and the new one 14.5 to 16.8. They use the same cores, and commits take as long.
The new build adds 15 ms at the median. That is 4.2 of its own floors, or 3.5 of the bare trial's, so **the target of three is still missed**. We did not repeat rounds of 4 ms on these machines.

The wait saves the vaults about half a core in all. It was slower at the median in two trials of three, and retaining took 7.0 ms on average against 5.8, so it stays out.

**At 50 tokens a second, 9,000 requests a second**, with the busiest link at 1.9 times the mean. The first row was to check the rate, which left the median link's host half idle.

| Build | p50, p99 | The median link's p99 | Longest gap, p99 | Floor | Stolen | The audit's cores | Frames a second | Mean retain, commit |
|---|---|---|---|---|---|---|---|---|
| New | 17.5, 95 | 32 | 120 | 3.6 | 28 | 30 | 7,903 | 6.2, 5.0 |
| Bare | 2.5, 9.3 | 5.4 | 40 | 3.5 | 17 | | | |
| `ef129ae` | 27.2, 108 | 48 | 128 | 5.7 | 44 | 31 | 5,536 | 8.6, 9.7 |
| New | 18.6, 64 | 36 | 71 | 3.2 | 29 | 31 | 7,955 | 6.0, 5.6 |
| `ef129ae` | 23.2, 70 | 47 | 118 | 3.0 | 37 | 31 | 5,668 | 7.8, 5.6 |
| New | 18.9, 74 | 38 | 78 | 3.6 | 33 | 31 | 7,953 | 5.8, 5.9 |
| `ef129ae` | 18.5, 61 | 37 | 114 | 2.6 | 23 | 32 | 6,654 | 5.5, 4.6 |
| New | 21.1, 97 | 43 | 133 | 5.4 | 35 | 31 | 7,900 | 6.1, 8.2 |

The build with less stolen time had the lower p50 in each pair, so these trials do not tell the two apart. The new one added 55 to 88 ms at p99, and the old one 52 to 99. **The target of 25 ms is missed at this rate too.**
The new taps took 27 cores against 28.5, and the gateways and replicas took the difference back.
