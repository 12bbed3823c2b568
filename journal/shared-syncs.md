# One sync for all of a round's gateways

## The problem

A vault's cost is its passes. At 500 requests a second, on a busy machine, a pass took about 270 µs, of which the sync took half, and waking, reading and acknowledging most of the rest. Decoding messages without copying them saved only 4% of the vault.

Gateways flush at the same multiples of the clock, so that they can share a sync. But a vault began its sync at the first message, and the second came a few hundred µs later. So two gateways cost two syncs.

## The choice

A vault now waits for the gateways that came within a millisecond of each other in 23 of the last 32 rounds. It waits for at most that millisecond, or for two syncs' time if that is less. The first gateway loses the difference between the two, and the second gains the rest of the first's sync. Gateways that flush at times of their own are seldom together, and are not waited for.

[This lost once](intake.md#what-lost), in single trials whose noise was larger than the gain. That version also woke every 100 µs to look, and asked for 28 rounds of 32, which a lightly loaded gateway misses.
