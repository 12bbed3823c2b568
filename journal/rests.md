# One rule for rounds, and what else might shorten a frame's way

## The problem

At 500 requests a second the first token's median was 8.4 ms, where it had been 5. A gateway with several links always waited for a round of 8 ms, even with nothing to share it with.
[Five rules](rounds-by-load.md) chose a round's length: by the busy links, the rate of text, the loop's lateness, the queues and the size of the accord.
And [on a fleet](where-the-time-goes.md) a request waits 3.6 ms for its round and 6.6 for the vaults, where the least is 0 and 3.2.

**What can be gained.** A tap takes at most 300 frames a second, which bounds signalling. So a busy link's first token waits 1.7 ms in the mean under any rule, and rounds of 4 ms are within 0.3 of that. Only links with fewer first tokens than that can be spared the wait.

## Method

The machines were VMs of 32 AMD EPYC cores, whose hosts were unsteady. So within one trial the rules took turns every half second, and the first 80 ms of each turn were left out. `experiments/rounds/turns.patch` has that build, and a line of results came from:

    python3 slots.py 20 "old least=4,cost=2,slack=4,grid=1 least=4,cost=2,window=1" --rate 500

Times are ms to the first token, with nothing subtracted. Cores are all the servers'. **Each table is one trial,** with 3 to 15 s for each rule, so medians are good to about 0.5 ms, and the p99s say little. The old rule remembers a queue for a second, so the others' turns affect it.

## The options

| 500 a second; nothing stolen | Median | 90% | Cores |
|---|---|---|---|
| The old rule | 11.0 | 14.9 | 3.9 |
| Self-clocked: a round begins when the last is confirmed | 8.1 | 11.5 | 4.8 |
| **Rests of 2 ms for a frame, of which 4 may be owed** | 7.9 | 11.6 | 4.9 |
| **Of which 8 may be** | 7.7 | 10.8 | 5.2 |
| At least 4 ms for the whole gateway | 7.9 | 12.1 | 4.4 |

| 20,000 a second on 64 links; 0.1 cores stolen | Median | 90% | p99 | Cores |
|---|---|---|---|---|
| The old rule | 33.9 | 73 | 163 | 21.6 |
| Self-clocked | 34.6 | 62 | 127 | 22.5 |
| Rests for frames alone, which are 8 ms | 48.4 | 97 | 155 | 23.0 |
| Those, and self-clocked | 41.0 | 80 | 139 | 22.5 |
| At least two fifths of a frame's whole way | 36.0 | 71 | 128 | 22.2 |
| **At least the vaults' queue and the commit's together** | 26.3 | 46 | 78 | 20.7 |

In a second trial, with 3.4 cores stolen, the last rule took 62 where the old one took 72. **Without the clock's multiples it took 83,** since sixteen gateways then share no syncs.

| 32,000 a second; 3.2 cores stolen | Median | 90% | Cores |
|---|---|---|---|
| The old rule, which has 6 ms here | 18.4 | 31 | 14.8 |
| **Rests of 8 ms, by the clock** | 18.8 | 32 | 14.3 |
| Not by the clock | 18.2 | 27 | 14.1 |
| At least the two queues | 20.2 | 35 | 14.6 |

| `--distance`, three trials side by side; 0.3 cores stolen from each | Median | 90% | The old rule in the same trial |
|---|---|---|---|
| Self-clocked | 19.7 | 34 | 19.9, 34 |
| When the last but one is confirmed | 19.3 | 36 | The same |
| 3.4 ms | 18.2 | 33 | The same |
| Two fifths of a frame's whole way | 18.4 | 28 | The same |
| **4 ms** | 19.0 | 38 | 19.4, 33 |
| At least the two queues | 19.3 | 31 | The same |
| The quickest seven of nine confirm | 18.1 | 31 | 19.9, 36 |
| The quickest six | 18.4 | 33 | The same |

**Self-clocked rounds lose.** Across a network a confirmation takes longer than 4 ms, so they are longer than they need be. On one machine they see nothing of the replicas, which are as full as the vaults.
Rounds of 3.4 ms can save only 0.3 by arithmetic, and would send a fleet's shared nodes a sixth more packets.

## What we chose

[rounds.go](../internal/operator/gateway/rounds.go) has the rule: a flush is paid for with a rest, and 8 ms may be owed. A rest is 1.5 ms for each frame of the round, and half of the two queues.
That sum is a compromise that the turns did not include. The whole of the queues won with 64 links, but lost at 32,000 a second, and would give a fleet's figures rounds of 10 ms, where they had 7.

It removes the count of busy links, the rate of text, the lateness, the gateways that flush midway, the lengths that last for a second, and the second threshold for early frames. It adds no channel, since a gateway could always choose when its frames leave.

**Fewer messages.** A frame with 96 pieces used to be due at once. Now only a first or a last piece makes it so, or 1,024 pieces, and others gather for 10 ms. A link with few, long answers thus sends 100 frames a second, and not 250. A link with 625 requests a second has a first or last piece in nearly every round, and saves nothing.

## The rule by itself

`46040e70` and `8e3ea81c` took turns, or ran side by side with `--distance`, in trials of 4 to 8 s of `tapseal bench`. Times are added ms. ‡ had 1.4 cores stolen, and no other run over 0.21. None lost a request. At 40,000 a second each run had its own seed, and the old build came first.

| | Before | After |
|---|---|---|
| 500 a second, on twelve cores: first token, median | 8.9, 8.5, 8.8 | **4.8, 4.5, 4.5** |
| p99 | 14.1, 13.9, 14.0 | 11.7, 8.8, 10.1 |
| Added cores | 2.4, 2.3, 2.3 | 3.2, 3.0, 3.1 |
| Shards for each new byte | 0.61, 0.62, 0.61 | 0.64, 0.65, 0.64 |
| 40,000 a second: first token, median | 65, 18.2‡, 12.1 | 14.5, 14.0, 13.9 |
| Added delay at p99 | 827, 59‡, 21.8 | 26.7, 24.6, 21.8 |
| Added cores | 8.5, 7.8‡, 6.7 | 6.0, 6.2, 6.0 |
| `--distance --rate 120`: median | 11.2, 10.8, 10.6 | 10.4, 10.7, 9.7 |
| p99 | 21.0, 18.6, 25.3 | 21.1, 14.4, 26.4 |
| The longest gap, p99 | 14.4, 6.2, -0.4 | 15.0, 11.9, 4.1 |
| Frames a second | 241, 239, 262 | 200, 221, 217 |
| `--distance`, one run: median; p99; longest gap | 13.0; 19.7; 8.9 | 13.6; 20.0; 12.2 |

So a light load has its 4 ms back, for 0.75 of a core. **A usual link of a fleet gains nothing,** and gathering adds about 4 ms to a stream's longest gap.
At 40,000 a second, rests of 8 ms save 0.7 of a core and cost 2 ms at the median, beside the old build's one good run. **That misses the aims of 5 cores and 20 ms.** We did not trace its first run. The final rule has not been timed with 64 links on one machine.
Two more runs of `--distance`, three at 500 a second and one at 40,000 were on hosts that withheld 0.7 to 21 cores. They say nothing of the rule.

## Spare shards

A write must bear the loss of any rack, and of any three vaults. With three racks, more than nine shards put four in one rack, and then five shards must be confirmed outside it.

| With three racks | Waits for | Messages | Stored for a byte |
|---|---|---|---|
| **5+4, as today** | 8 of 9 | 18 | 1.8 |
| 5+5 | 8 of 10, but 9 if the larger rack gave four of them | 20 | 2.0 |
| 5+7 | 9 of 12, or 8 if no rack gave four | 24 | 2.4 |
| 4+5 | Any 7 of 9 | 18 | 2.25 |

So the spare that suits three racks is a sturdier code on the same nine vaults, which needs no new format. We did not build the wider stripes, which would also change repair, amendments and the replicas' recovery.

| `--distance`, side by side, in the one calm run of three | Added: median | p99 | Retaining, mean | Shards for each new byte |
|---|---|---|---|---|
| 5+4 | 13.6 | 20.0 | 6.1 | 0.91 |
| 4+5 | 12.1 | 18.6 | 5.2 | 1.12 |

**That is about 1 ms of 13 for a quarter more disk,** which would miss the target for storage. On 64 links of a fleet, one run of it added 13.7 ms, where 5+4 added 14.9 and 16.0. It is not adopted, and is in `experiments/rounds/spare-shard.patch`.

## What stands in the way

A usual link of `--distance` waits 2 ms for its round, 6 for the vaults and 4.7 for the commit. Of the 6, encoding is 0.6, and most of the rest is the imitated network's eighth-quickest round trip. No rule for rounds can give more than 0.3, and a spare shard gives 1.
Fewer packets at a fleet's vaults need fewer vaults for a frame: [a log in a few whole copies](gateway-account.md#what-stands-in-the-way), coded later. To bear three losses that needs four copies of five, so it would send 10 messages and not 18. We did not build it.

## Wrong guesses

- We expected self-clocking to replace every estimate of a queue. It was no better than the old rule anywhere but under a light load, where any rule that does not wait is.
- We expected to drop the clock too. Two gateways can, but sixteen cannot.
