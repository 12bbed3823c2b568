# What broke at scale

[runs-on-many-machines.md](runs-on-many-machines.md) has the results. No promise broke. What did was latency, in ways that one machine had hidden.

We rehearsed in three steps: 9 machines at a fifth of the load, the full 64 links for one 100 s epoch with three of the faults, and only then the hour.

## Frames, not requests, set the cost

Twelve links on 9 machines gave a p99 of 12 to 14 ms. Sixty-four links at the same rate each gave 90 to 130. We had sized the machines by requests. But a link at 625 requests
a second cut 225 frames a second, each a message to nine vaults and three replicas, and the busier machines had under a third of their time left.

| 64 links, 40,000 requests a second | p99 of the best machine | Of the middle one | Of the worst |
|---|---|---|---|
| 16 machines, rounds of 4 ms | 30 ms | 50 | 152 |
| 16 machines, rounds of 8 ms | 23 | 42 | 79 |
| 32 machines, rounds of 4 ms with one frame in flight | 21 | 29 | 88 |
| 32 machines, rounds of 8 ms | 21 | 26 | 85 |

Waiting longer made it faster. That is where rounds that stretch came from ([batching.md](batching.md)).

The worst machine in each row was one whose host stole from it. We took that for a few bad placements, and replaced them, but the replacements were no better. Quiet hosts
later carried three times the load at a quarter of the p99. There were more of them, perhaps with faster processors, and the code had been tuned again, so the causes are not separated.

## A draw is a burst

With 1,000 samples every ten seconds on small machines, the p90 was 65 ms. Our first guess was the disk, and moving to another changed nothing. It was the audit itself: every vault opened its share flat out,
and replicas and checkers followed. So vaults spread a fresh draw over three seconds, unless the next one is waiting. With that and 200 samples, the p90 was 23 ms.

## The reveal of a large epoch stalled serving

That was not enough for the hour. For the 30 s of its reveal, the p99 was 1 to 2 s, though nothing failed. We first blamed the deletion of 470 GB, but the stall ended before that began.

An opening asks every vault, since nobody records where a segment went. Each then loads the index of whichever file might hold it. A small epoch's indexes are all in memory, but the hour left
200 files on each vault, with 16 indexes remembered. By that reading 72 openers kept dozens of loads running on vaults of two cores, and appends waited their turn among them.

We reproduced it in two minutes, with 240,000 requests a second, an epoch of 100 s, 3,000 samples, and 27 vaults held to two threads. Then a vault was made to load one index at a time. One run of each:

| | p99 of the middle second, in the eight around the seal | p99 of the whole run | Seal to last verdict |
|---|---|---|---|
| Any number of loads at once | 231 ms | 111 ms | 6 s |
| **One at a time** | **38 ms** | **23 ms** | 11 s |

The second run still had one second at 392 ms, near its end, which we have not explained. And that only hid the cost. We thought that the cure was to ask only the vaults that hold a segment. It was to make
asking cheap: an index is now searched on the disk, with one small read ([full-vault.md](full-vault.md)). In the second hour the reveal took 18 s, by choice, and a second's p99 was 60 ms at worst.

## A writer that took distance for a queue

With the replicas 20 ms apart, a request took 30 ms longer, not 20. A writer overlaps its batches only while commits take less than twice the fastest that it has seen, so as not to pile onto busy replicas. Our lanes had
started before the delay was set, and remembered 1 ms for ever. That was the test's doing, but losing a near site would do the same. The fastest commit now ages by a millisecond a second, and a commit takes 22 to 25 ms.

## Repair was slow

The replaced vault took 13 minutes to rebuild 17 minutes' worth of shards, one segment at a time. It now fetches them in batches ([full-vault.md](full-vault.md)), and in the second hour rebuilt 16 minutes' worth in 6.

## The second hour, and a miss by 1.4 ms

With [pipes](pipes.md) and the new vault, the hour ran on 214 cores instead of 304, and added 26.4 ms instead of 58. We tried the layout first at a quarter of its size, on quiet hosts and older code: a p99 of 14 to 17 ms,
with two thirds of each machine idle. That misled us. At full size, on later code and other hosts, a 15 s trial gave 18 to 21 ms on thirteen machines, and 24 to 37 on three.

We replaced two of those three. It bought little, because stolen time moves: a machine that lost 0.06 cores in the trial lost 2.0 a quarter of an hour later. Each of 16 machines carries 6% of the requests, so one or two bad ones set
the p99 of all. More and smaller shares would not help, while the same share of hosts is bad. Hosts of one's own should.

The part that is ours is the round. A frame's wait for the vaults averaged 5.4 ms, and anything over 4 makes a round last 8. That rule was tuned where a slow confirmation means a busy disk. Here the vaults
were a third busy, and much of the wait was probably the network. A round that follows only the wait *beyond the fastest seen* should stay at 4 ms, and might save 2 to 4 ms, for more frames.

A rule to that effect is now in: rounds stay short until the vaults take 8 ms. On one machine, with 4 ms of delay added, it saved that much. But we could not confirm it on separate machines. We changed the gateways' build
between trials of 12 s, with 64 links and 40,000 requests a second on 160 cores, at `e07efe1`:

| In the order run | New | Old | New | Old | Old | New |
|---|---|---|---|---|---|---|
| Total, p50 and p99, ms | 10.8, 48.8 | 10.8, 31.2 | 10.6, 24.1 | 9.7, 16.7 | 9.9, 17.8 | 10.0, 19.8 |
| Cores stolen from the taps' machines | 3.8 | 3.0 | 1.6 | 0.7 | 0.5 | 1.4 |

The new rule lost all three pairs, but the p99 follows the stolen time almost in order. Among machines that lost under 0.05 cores, the middle p99 was 15.6 ms with the new rule and 15.0 with the old. The vaults and replicas used the same
processor time under both. These vaults confirmed in about 3.5 ms, where both rules give the same round. So the trial shows neither the gain nor the cost in frames that we feared, and the hour's miss stands until an hour is run again.

## What we expected to break, and did not

Sealing 145 million exchanges took 0.04 s, since its work is for each lane. Finding and proving 3,000 samples among them took 4 s. No replica needed more than 240 MB. Clocks fourteen hours apart changed nothing.
And one group of replicas took 1,024 lanes, which we had thought would need sharding.
