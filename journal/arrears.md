# A slow second, a surge's onset, and the collapse near 35,000 a second

**The problem.** [Admission](admission.md) met its targets only once a surge was under way: with the onset, the p99 was
1.2 s. It also took a gateway that was slow for one second for overload. And 32 cores collapsed while six were idle.

## A slow second is no overload

A queue grows while it moves in both cases. They differ in that a hiccup makes the link fall short of its usual rate,
and a surge does not. So a tap keeps that shortfall, its **arrears**, and does not count as much of the queue. They are
the link's and not a connection's, so that requests which move to a second gateway are excused too. With pauses
covered in this way, overload can begin at a predicted wait of 250 ms, not 350.

| Tried, in the simulation of `core/backlog` | Result |
|---|---|
| A usual rate over two seconds | A hiccup 2.5 s after the load began had requests refused. It is now over one |
| Learning that rate whenever no queue stands | A trickle of arrivals, as from a starved tap, became the usual rate, and the burst after it was refused in 9 of 24 scenes. It now learns eight times more slowly while in arrears |
| Forgetting the usual rate once the arrears pass 1.25 s of it | The simulation passed. But real processes on busy cores take longer than that over a pause of a second, and then had requests refused. It now fades, and only while no connection has a queue |
| Excusing exactly the arrears, or 1.25 times them | Chance still caused refusals. It is 1.5 times |

On the fake clock, at 70% load, an engine that is five times slower for a second had 87 of 700 requests refused. It now
has none. The price: a lasting loss of capacity is refused only once about two seconds of traffic wait. A link has
little usual rate in its first second of load, and so little excuse.

Real processes on four shared cores took 1,500 requests a second. A gateway and then a tap were stopped for 300 ms, for
a second, and for nine tenths of another. Two runs of four had nothing refused. The others never caught up, and began
to refuse once the median wait had been over 1.4 s for three and for seven seconds.

## The onset

A surge's first 150 ms look like any burst, and must get in. No rule at the door can bound their wait, since a link may
offer six times its share of a gateway. So the tap now says in each message whether its link is overloaded. While it
is, the gateway refuses what has waited 150 ms in its line. The tap counts those as `shed`. The operator could refuse
as overloaded before, at no cost, so it gains only the choice of that counter.

Two first versions failed. The gateway heard 200 ms late, because a tap that refuses everything sends nothing. Then the
shed requests counted as served, which raised the predicted rate, so that the tap let in the next lot to be shed.

| The answers' p99 in ms, onset included | Before | Now |
|---|---|---|
| Fake clock, three times the limit, 1 s | 439 | 159 |
| The same, ten times | 1,541 | 161 |
| 32 cores, 48,000 a second for 10 s | 1,197 | 390 |
| Its first second | 1,604 | 521 |
| The first second over HTTP/2 | 2,875, and 1,327 failed | 527, and none failed |

Those on 32 cores are one run each, as in [admission](admission.md#on-32-cores), on different VMs and with other changes
between the builds. Now 18,800 a second were answered. In the next four seconds the p99 was 143 to 154 ms.
**The targets are still missed in the first second.** Refusals took 1 ms at the median and 388 at p99. Requests waited
274 ms at p99 for their clients to open connections.

A surge on one link takes the others' p99 from 13 ms to 35-38, and to 75 in its first second. The aim of 10 more is
missed. Keeping rounds short meanwhile gave 31-45, so we left them. The gateway's two threads are then both full.

## What collapses

One run each of 3 or 4 s, with eight HTTPS links and draws. We read how long each role's threads ran and waited from
`/proc`, and the busiest tap's and gateway's gauges four times a second.

| Offered | Answered a second | p50 / p99 | Of which unsent | Idle cores | Threads waiting for a core |
|---|---|---|---|---|---|
| 36,000 | 34,800 | 20 / 275 | 0 / 179 | 8.0 | 21 |
| 45,000 | 40,600 | 153 / 1,122 | 49 / 871 | 5.8 | 38 |
| 60,000 | 40,400 | 530 / 1,968 | 407 / 1,833 | 5.7 | 45 |
| 50,000 over HTTP/2, with more headroom for the collector | 48,400 | 40 / 144 | 0 / 23 | 6.2 | 31 |

**The idle cores cannot be had.** In every overloaded run 5.5 to 7 were idle while dozens of threads waited,
[as before](overload.md#why-cores-are-idle-meanwhile). A request takes about 0.6 ms of processor time in all, of which
the generator has a quarter and the stand-in a sixth. So 26 cores carry 42,000, and 60,000 would need a request to be
a third cheaper, before any room for bursts.

Near that limit HTTP/1.1 feeds the backlog. A client needs a connection for each waiting request, and the generator
dials 16 at a time. On a full machine that gave the busiest link only 130 to 700 more a second, while requests waited
at the clients for seconds. The tap saw waits of about 100 ms, and refused nothing. Before `d351d1a9` and its
neighbours made frames cheaper, 36,000 collapsed so in three runs of three. Afterwards its median was 17 to 67 ms in
eleven runs. But 30,000 collapsed once, as the first load on a fresh VM.

| Guess | Result | Kept? |
|---|---|---|
| The generator is out of threads, as its nine were when it collapsed | With 20 it took a core more. At 36,000 the p99 was 371, 442 and 278, against 396, 177 and 214 | No |
| The gateway's line wakes too seldom, so [newcomers should serve it](../experiments/admission/newcomers.patch) | The line was nearly always empty. 36,300 of 45,000 were answered | No |
| A tap is given too few threads when they wait for cores | With six always, 40,000 of 45,000; with six on any lag, 39,700 | No |
| Collections are too frequent | With up to 256 MiB of headroom, 42,000 of 45,000, which is within the noise | No |

The new build's other runs on 32 cores had the generator with more threads. All had that patch, but for the first two
rows of this section's first table.

## What is still not refused

We built none of these.

| Overload of | A rule | What stands in its way |
|---|---|---|
| The whole machine | A long wait for seconds, while connections keep coming | Paced streams that ramp up on a noisy host look the same |
| A tap's processors | The same prediction, over the steps that `core/api` holds back | Anybody can lengthen that queue with garbage, and refusing requests would not shorten it |
| An outside engine | The same, over requests with no first token | It cannot tell a queue from a slow prefill without the engine's own gauge. And at 90% load, chance alone queues 88 requests once in 10,000, which at 20 a second is over four seconds |

An engine's overload [is refused now](engine-overload.md). For a tap's processors we later [tried another rule](../experiments/admission/unread.patch): refuse while requests lie unread in the kernel for ever longer. A tap was let run a tenth of the time, and offered 1,000 requests a second over HTTPS, in one run each on four busy cores. It refused 24%, but the answers' p99 was 10.9 s, against 10.5 s without. Of that, 8.9 s passed at the clients, which were waiting for connections. A tap cannot refuse a request before its handshake, so we did not keep the rule.

[A third design](../experiments/admission/saturated.patch) acts before any queue forms: it limits requests until the tap is idle a tenth of the time. Each figure is one run of 2 s, on a tap with one core that carries about 3,000 a second.

| Rule | p99 in ms at 8,000 a second | What is wrong |
|---|---|---|
| None | 2,765 | |
| Refuse at random, and count waits for a core as busy | 155 | Beside busy loops it refused 572 of 761 at 200 a second, where the old tap served all of 500 a second |
| Count only processor time, and limit each key | 1,379 and 2,304 | Many small keys escape it |
| The same, for each address | 188 and 341 | At 1,000 a second, a pause of a second had 635 requests refused, and none before. A burst of 1,900 lost 126 for no gain. At the test's 20,000 a second the p99 was still 1,097 ms, since refusing alone fills the core |

We kept none: the last refuses what a slow second leaves behind, and misses its test.

## A very large unstreamed chat

A third of the tap's time for 4,000 tokens with 20 log-probabilities went to growing slices, and the notes were decoded on
one core. In `BenchmarkCheckingAndWritingNumbers`, three times in turn on four busy cores, checking fell from 19, 19 and
22 ms to 9, 10 and 9. Writing fell from 32, 44 and 62 to 20, 19 and 23. The answer is still one piece, and others still
wait for it.
