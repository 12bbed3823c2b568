# A confirmed write bears two lost disks

## The problem

Without racks, seven shards of a 6+3 stripe confirmed a write. An independent test stopped two vaults, sent 50 MB, and wiped two others. All 201 reveals were missed, and the honest operator was `not-compliant`. One stopped vault and three lost disks did the same.

## Options

| | Stored for a byte, all well | Bears at once, all well | With one or two down |
|---|---|---|---|
| As it was: 6+3, confirmed by 7 | 1.5 | 1 | 2 or 1 |
| 6+3, confirmed by 8, and nothing else | 1.5 | 2 | 2, or no service |
| Each vault its own rack: 5+4 by 8, down to 2+7 | 1.8 | 3 | 3 |
| **The racks' table, with a column for nine** | 1.5 | 2, and 3 once the ninth shard is in | 3 |

The racks' rule was already "three more vaults answer than are needed to read". Applied to nine answering vaults it gives 6+3, the code that sites have today. So one table serves both kinds of ring, no site needs larger disks, and old stripes keep the margin that `status` counts for them. A ring without racks stops at 4+5, so the same two vaults may be down as before, and the replicas' count of vaults to hear after a cold start still meets every write's quorum.

## What it costs

- A write waits for the second slowest of nine vaults, and not the third.
- When a second vault falls silent, waiting writes pause for a quarter of a second, and get a twin.
- While one or two vaults are down, new text takes a fifth or a half more space. A change of code also stores each tenant's shared text once more, since a recipe and its packs have one shape.
- Rings of five vaults or fewer keep one spare shard. Five can serve with two down and bear two more losses only with whole copies. That was tried: a lost sample could then never be given up while one vault was silent.

## Wrong guesses

- The search for a placement on a wide ring wanted one prompt vault more than a quorum. With a quorum of eight that left 8 of 18 placements, and one got 2,650 of 18,000 gateways. Without racks it is now content with a quorum.
- Only silence changed the code. With one vault down and one at 256 kbit/s, every answer waited for the slow one. A vault that takes 100 ms, and four times as long as most, now counts as absent when a code is chosen.
- Sturdier data let four empty folders refill and confirm 6+3 writes, which their four old disks then hid. Writes now keep the sturdiest code while four or five vaults have lately refilled.
- The check for silence ran only after the hedge's delay, which grows with slow vaults. It now has its own bound.

Lack of space used to be "no reason for a sturdier code". But then one nearly full vault and one stopped vault ended all service. The vaults that have room are now judged by the sturdiest code's quorum.
