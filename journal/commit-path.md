# The commit path: a log for each tap, and no leader

**The problem.** Every answer waits until its record is synced on a majority of replicas. That is 40,000 records a second, and losing a
replica may raise the worst second's p99 by at most 100 ms.

## Which log

Prototypes came first: 64 writers, three replicas, on a shared 32-core machine.

| Option | p99 at 40,000/s, ms | Most records/s | Longest stall with a replica killed, ms |
|---|---|---|---|
| etcd, a put for each record | overloaded | 24,000-28,000 | |
| etcd, a put for each batch | 15-17 | 1.4-1.6 million | 1,232-3,302; tuned, 364-590 |
| NATS JetStream, always syncing | 21-36 | 1.1-1.4 million | 4,336-5,735 |
| Tessera's POSIX log, one copy | 83-458 | 67,000-83,000 | |
| **Lanes**, over gRPC | 9-12 | 3.4-4.0 million | 22-43 |

We expected throughput to decide, and it did not: anything that batches carries the load many times over. The stall decided. A consensus log orders
writers against each other, and needs an election when its leader dies. Taps need no common order, only a cut now and then. A log with
one writer has nothing to agree on, so a majority is just the first two answers.

The prototype had no tree, catch-up or fences. The real code is measured by `go run ./commitpath` in `experiments/`, against etcd with a 300 ms
election timeout (and no TLS, signatures or tree) and against Tessera v1.0.4.

One run of 4 s for each row, on a 32-core AMD EPYC VM with one virtual disk and nothing else to do:

| 64 writers | Records/s | p50, ms | p99, ms | Worst, ms | Servers' cores |
|---|---|---|---|---|---|
| Lanes | 40,000 | 4.1 | 9.8 | 20 | 17.2 |
| etcd | 40,000 | 8.9 | 19 | 29 | 9.4 |
| Tessera | 40,000 | 132 | 175 | 182 | 1.3, with its writers |
| Lanes, one replica killed | 40,000 | 3.7 | 9.4 | 18 | 17.4 |
| Lanes, one paused | 40,000 | 3.5 | 8.5 | 17 | 17.7 |
| etcd, leader killed | 40,000 | 11 | 471 | 514 | 9.3 |
| etcd, leader paused | 40,000 | 10 | 606 | 651 | 9.5 |
| Lanes, flat out | 3,362,000 | 20 | 47 | 80 | 16.0 |
| etcd, flat out | 2,000,000 | 28 | 100 | 135 | 4.6 |
| Tessera, flat out | 67,000 | 987 | 1,122 | 2,114 | 1.3 |
| Lanes, offered 25 times that | 1,688,000 | 12 | 32 | 61 | 15.0 |

Losing a replica does not show in the lanes' figures at all. They pay in CPU: with no timer, 64 writers send as many small batches as the replicas can check,
whatever the rate. In a longer run Tessera reached 110,000 a second, and lanes carried 25.5 times that at a p99 of 46 ms.

A first measurement, on a machine saturated by other work, had lanes no faster than etcd. The remaining figures here are from that machine. With 1,024 lanes, 400,000 records a
second went through, at a p99 of 0.5 to 1.4 s on six or seven cores. Each replica then took 800 MB; gRPC's buffers alone are set to 512 KiB a connection.

## One sync for all lanes

Making one batch from each of 64 lanes durable (`go test -bench . ./internal/disk`, three runs, also busy):

| | Overwriting zeros | Growing the file |
|---|---|---|
| A file for each lane | 2.6-2.7 ms | 2.6-2.8 ms |
| **One journal** | **0.20-0.35 ms** | 0.35-0.75 ms |

So batches go to one journal, in two files that are reused in turn, and from there into each lane's tiles, which are synced only at a snapshot. Every record is
written twice, which at the Accord's load is 7 MB a second. In return a lane's records lie together, pruning is deleting files, and memory needs no index:
each tile starts with the tree's spine, so any hash in a proof is one read away. Finding and proving a sampled byte among five million records took 0.6 to 0.9 ms.

## How many batches in flight

This rule has [since been replaced](price-of-a-commit.md).

A replica's CPU follows batches. At 40,000 records a second from 64 writers, 55% of it checks Ed25519 signatures and 5% stores records.
A writer never waits on a timer: while its window is full, records gather into the next batch. We began with a window of two, sure that more in
flight meant less waiting. With replicas short of CPU it was the opposite: windows of 1, 2 and 4 gave a p50 of 11, 17 and 26 ms. A second batch only joins the queue.

And across a distance a larger window did nearly nothing, because its batches left in a bunch and came back in a bunch. The mean wait for a record a
millisecond, in simulated time (`go test -v -run Batches ./internal/replica/lanes` gives the last row):

| | 40 ms away, idle | 1 ms away, 20 ms of work a batch |
|---|---|---|
| Window of 1 | 60 ms | 29 ms |
| Window of 2 | 59 ms | 45 ms |
| Window of 4 | 57 ms | 81 ms |
| **Up to 4, spread over the round trip; 1 while commits take twice the fastest seen** | **45 ms** | **29 ms** |

On real processes the machine's noise hid any difference between this and a window of 1 or 2, and any effect of holding records back for a fixed 5 ms (`--linger 5ms`).
A replica that lags gets several batches as one, under the last signature.

We kept the signature check, though TLS has already shown that the same key is at the other end. A lane can be sealed only at a signed head. If a dead tap's last
head were bad, released records could never be drawn, and that has to come out before they are released. Replicas check the running totals for a like reason:
one false total under a stolen key would stop every later seal or draw.

One surprise in the profile: gRPC's buffer pool has no size between 32 KiB and 1 MiB, and clears all of each buffer. That was 9% of a replica running flat out, and
is 1% with the sizes in between (`core/node/buffers.go`).

## When a replica is gone

A writer keeps what is not yet committed, and at most 16,384 committed records (1.4 MB) for a replica that lags. One that falls further behind copies from the others.
After 1.3 s without a majority the tap refuses. It resumes when the same batches, sent again, commit.
