# One sync for all of a round's gateways

## The problem

A vault's cost is its passes. At 500 requests a second, on a busy machine, a pass took about 270 µs, of which the sync took half, and waking, reading and acknowledging most of the rest. Decoding messages without copying them saved only 4% of the vault.

Gateways flush at the same multiples of the clock, so that they can share a sync. But a vault began its sync at the first message, and the second came a few hundred µs later. So two gateways cost two syncs.

## The choice

A vault now waits for the gateways that came within a millisecond of each other in 23 of the last 32 rounds. It waits for at most that millisecond, or for two syncs' time if that is less. The first gateway loses the difference between the two, and the second gains the rest of the first's sync. Gateways that flush at times of their own are seldom together, and are not waited for.

[This lost once](intake.md#what-lost), in single trials whose noise was larger than the gain. That version also woke every 100 µs to look, and asked for 28 rounds of 32, which a lightly loaded gateway misses.

## What each change gains

These are from the runs in [reused-files](reused-files.md#what-it-gains), with two gateways.

| | 20,000/s: µs a request | Syncs/s in a vault | Retaining: ms | 500/s: µs a request | Syncs/s | Retaining |
|---|---|---|---|---|---|---|
| With reused files | 65, 66, 67 | 247, 242, 244 | 3.8, 3.9, 4.0 | | | |
| No copy of a message, and one Ack for a pass | 64, 62, 64 | 247, 235, 251 | 3.9, 4.0, 3.9 | 1,195, 1,351, 1,394 | 188, 184, 185 | 2.0, 2.2, 2.2 |
| Lingering | **60, 62, 61** | 175, 171, 171 | 3.9, 4.0, 3.9 | 1,153, 1,326, 1,323 | 136, 136, 134 | 2.0, 2.3, 2.3 |

The last row also has the gateway's [new rule for silence](silent-vaults.md), which costs a vault nothing. We had guessed at a fifth of the vault for lingering, and got a twentieth. Under load the two gateways often finish encoding more than a millisecond apart, and a sync is less of a pass than it is when bytes are few.

Large requests have a loop of their own, which lingers too. With and without both, in three later pairs of runs:

| | µs a request, without | With | Syncs/s, without | With |
|---|---|---|---|---|
| 1,875 agents' calls a second | 1,609, 1,194, 1,075 | 1,198, 1,005, 1,069 | 655, 682, 692 | 438, 444, 451 |
| 64 links and 16 gateways, at 10,000 a second | 198, 213, 209 | 194, 209, 218 | 324, 344, 350 | 251, 346, 335 |

So it gains nothing with many gateways on one machine. We suppose that their messages are spread over more than a millisecond there.

## Where the rest goes

At 20,000 a second, in percent of a vault:

| Sync | Writing and masking | Sockets and TLS | Checking and indexing | Waiting | Inventories, with their gRPC | Scrub | Upkeep | Go's scheduler and monitor |
|---|---|---|---|---|---|---|---|---|
| 20 | 8 | 19 | 8 | 6 | about 15 | 4 | 5 | 8 |

At 500 a second the nine vaults take 0.65 cores, half of it in passes, and a pass costs the same for one request as for forty. Only longer rounds would cut that much. Idle they take 0.19, under the benchmark's short epochs and frequent probes. Most of that is 190 gRPC calls a second, of which 62 are inventories, 38 ask for the ledger's status and 34 for extents. Holding an inventory for longer would break the limit of 7 s on how old a ready vault's knowledge may be, and the three askers for the status each distrust a different tap. So we left those.

| Weighed and not built | Why not |
|---|---|
| Waking the gateway only for the Ack that completes a quorum | It would save about 0.01 cores, by our estimate |
| Yielding in each pass, so that Go's monitor thread polls less | Each yield wakes another thread, as often as the monitor would wake |
| A quorum of seven, across a network | A simulation of the benchmark's network gives 4.1 ms for the eighth Ack of nine, and 3.5 for the seventh. That is too little for a quarter more disk |
