# Where the time of gateways and vaults goes

**The problem.** [At 40,000 chats a second](the-new-path-timed.md) a gateway added about 98 µs to the stand-in model's 105, and the vaults took 42. To be as cheap as nginx, the two had to lose about 70. They have lost 30 to 37, although a request log has been added.

## The account

Profiles are `perf`'s, from five cores of a busy Xeon VM. Eight links took 8,000 requests a second in rounds of 28 ms, which gives the frames of 40,000. Each is scaled so that the stand-in takes 105 µs, so the rows are estimates. "Least" is one pass over the bytes at the speeds that we measured for each step alone, and a system call for each message.

| A gateway, µs a request | `c89c0074` | Now | Least |
|---|---|---|---|
| Compression | 35 | 26 | 11 |
| Reading the tap's messages: the kernel, TLS, three copies | 14 | 8 | 4 |
| Decoding, admitting and starting a request | 12 | 8 | 2 |
| The engine's output into a frame; its columns; its encoding for the tap | 6 | 6 | 2 |
| Encryption and the erasure code | 4 | 2 | 1 |
| Nine messages to the vaults, and their answers | 8 | 8 | 3 |
| Sending frames to the tap | 4 | 3 | 1.5 |
| The scheduler and the collector | 11 | 5 | 0 |
| The request log, which is new | | 6 | |
| The rest | 10 | 5 | |
| **All** | **104** | **77** | **25** |

The second profile was taken with no core idle, which flatters reading and the scheduler. Chunking is under 1 µs, since few chats are long enough, and gRPC is not on the path. A request allocates 13 KB in 20 objects, of which its prompt and its shards are half.

| A vault, in rounds of 6 to 8 ms with a fifth of the bytes | Share | Least |
|---|---|---|
| The sync: data, inode and flush, and a check that the folder is in place | 16% | 12% |
| Writing, masking and indexing | 15% | 5% |
| Reading and checking shards | 12% | 5% |
| Answering, and waiting for the next message | 14% | 6% |
| Inventories, with their gRPC | 19% | |
| The scrub | 7% | |
| Pruning, and saving indexes | 6% | |
| The runtime, and the rest | 11% | |

A paced chat has 211 tokens. With 800 a second on one link, at `c89c0074`:

| µs a token | | Since |
|---|---|---|
| The stand-in | 1.4 | |
| Compression, mostly zstd's cache misses | 0.9 | zstd is gone from this load |
| From the engine into a frame: three cache misses and a lock | 0.4 | |
| Sorting, columns, tails and the tap's encoding | 0.4 | Sorting takes 35 ns, from 80 |
| Messages and wake-ups, at 840 µs a frame | 0.9 | A lone link's flush needs no goroutine |
| Reading requests, and the rest | 0.3 | |
| The vaults, nearly all for each frame | 2.5 | |

## What each change gains

These are from VMs of 32 EPYC cores that ran nothing else, with eight HTTPS links and trials of 5 s, in which the builds took turns. Times are in ms to the first token, with nothing subtracted. ‡: the host withheld over half a core.

| At 40,000 a second | Gateway, µs with the stand-in | Vaults | Median | p99 |
|---|---|---|---|---|
| Before `e9d37073` | 182‡, 195, 194 | 46‡, 43, 42 | 51‡, 16.6, 15.2 | 805‡, 41, 47 |
| [Numbered words](numbered-words.md), in segments of 1 MiB | 151‡, 172, 166 | 35‡, 38, 35 | 263‡, 14.7, 13.8 | 1,271‡, 36, 76 |
| Before `172670e8`; the request log has come between | 180, 181, 183 | 39, 40, 37 | 15.7, 15.9, 14.0 | 43, 40, 31 |
| Requests gather without waiting for their compression | 184‡, 173, 182 | 37‡, 36, 37 | 33‡, 14.1, 14.1 | 85‡, 29, 27 |
| On another VM: `c89c0074` | 198‡, 204‡, 193 | 48‡, 44‡, 42 | 20.5‡, 20.8‡, 15.0 | 359‡, 57‡, 41 |
| There, all but the radix sort, with the tap's changes of that time | 169, 177‡, 163 | 37, 37‡, 36 | 15.9, 19.1‡, 14.2 | 37, 54‡, 27 |

So the coder saved about 25 µs and the vaults 6, and the gathering 4 to 10 ms at p99. Sharing scratch space among segments was not timed by itself.

Sending large requests once in a long round, and not every 4 ms, took the vaults from 192 µs to 171 and 181 at 1,875 agents' calls a second, and from 517 syncs a second to 400 and 441. The first figure is of one trial.

On a usual link of `distance`, in one pair of runs side by side on a slow host, a gateway went from 1,561 µs a request to 1,427, and encoding from 0.9 ms to 0.6. The added delay did not move: 14.3 and 32 before, 14.8 and 32 after. Two runs on a calmer host gave 12.3 and 20, and 12.6 and 21.
The link stored 0.78 for each new byte, in the one run that waited for its last answers, against 0.95 to 0.97. Runs that do not wait gave 0.90 and 0.92, against 1.10. Much of that is [the benchmark's small vocabulary](numbered-words.md#the-options).

The busiest link's first token took 22.4 and 82 on the slow host, and then 18.9 and 46 twice. The tap's changes share in those.

## What lost

These are from the same kind of machine, in trials with under half a core stolen. Differences under 5 µs in a gateway, or 5 ms at p99, are noise. The patches are in `experiments/rounds`.

| At 40,000 a second | Gateway, µs | Vaults | A vault's syncs a second | First token: median, p99 |
|---|---|---|---|---|
| As it was then | 174, 182 | 36, 40 | 218, 256 | 13.9, 25; 15.8, 34 |
| A flush waits 2.5 ms for the slowest link, and a vault 2 for the other gateway | 170 | 34 | 181 | 14.6, 29 |
| A gateway collects its garbage a third as often | 169, 180 | 36, 39 | | 13.8, 28; 15.1, 33 |
| It looks for the vaults' answers only every 0.4 ms | 172 | 35 | | 14.1, 31 |
| Those three together | 172 | 33 | 190 | 13.9, 30 |
| Eight threads in a gateway, not 17 | 172 | 38 | | 14.1, 30 |
| Later: rounds of 6 ms | 169, 163 | 37, 36 | 210, 217 | 15.9, 37; 14.2, 27 |
| Rounds of 8 ms | 161, 168 | 35, 35 | 177, 177 | 16.4, 28; 16.4, 28 |

One sync for the whole round does save a vault 2 or 3 µs. But the delay has no room for its wait.

Rounds of 16 ms only for a queue that has lasted 250 ms changed nothing on a starved host: 47% of the time was in such rounds, against 45%. But a trace from a fleet showed a gateway whose vaults answered in 4 ms, and whose rounds took 16 for most of a second, and then 8 for another. So those of 16 ms now end an eighth of a second after their queue. Only a fleet has such lone episodes, and we have not timed that by itself.

With nine C threads that each wrote 55 KB every 6 ms, the eighth sync came after 1.0 ms for appends, and 0.8 with `fallocate` and `O_DIRECT`. They took 105 µs and 60. That would save 2 µs a request, and only until files are reused.

## Where retaining's time goes

At 40,000 a second, on the busiest link, from the flush:

| ms | Median | 90% | 99% |
|---|---|---|---|
| The shards have left, and the frame is encoded for the tap | 1.3 | 2.3 | 4.8 |
| The eighth vault has answered | 4.1 | 6.5 | 9.6 |

The nine syncs themselves take about 1. The busiest link is the last to be encoded, and so often waits behind a sync that the others began. Each of the five or so wake-ups on the way waits about 0.1 ms for a core.

The slowest 1% of requests took 31 ms against a mean of 14, and every stage was about twice as long: 5.4 in the tap, 4.4 on the link, 5.7 for the round, 8.5 for the vaults and 4.3 for the commit. Most were on the busiest link, in two tenths of a second. So the tail is a burst that fills the machine, and no longer one step.

It was one step before: that link's receiving goroutine also compressed its prompts, and waited for each flush to leave the segment.

On the busiest link of `distance`, encoding takes 0.5 ms at the median and 3.3 at p99, and retaining 5.4 and 12. The tail there follows the tap's queue, and the stalls of the link's own host.

## The last milliseconds

Separate trials could not tell small changes apart, since the host's noise is larger. So within runs of 32 to 35 s at 40,000 a second, each change was switched on or off at random every half second. A regression over those slots also allowed for stolen time, the rate and its bursts.
Each row is a change by itself, on the same kind of machine. The p99 is that of a slot. Its standard error is 0.5 to 1 ms, the median's 0.1 to 0.2, and that of the cores 0.05 to 0.07. So few rows are certain alone.

| | Median, ms | p99 | Cores | Kept |
|---|---|---|---|---|
| A flush waits 2 ms for its slowest link, and not 1 | -0.45 | -1.9 | -0.09 | |
| 4 ms, and not 2 | -0.24 | -0.6 | -0.09 | Yes |
| The two gateways flush half a round apart: two measurements | -0.48, -0.47 | -1.4, -0.4 | +0.04, +0.28 | Only under a heavy load with near vaults, since it doubles their syncs |
| A request takes its connection's lock once, and not three times (timed with once for a batch) | -0.15 | -1.1 | -0.16 | Yes |
| Prompts are compressed 140 KiB at a time, and not 48 | +0.03 | -0.6 | -0.20 | With 128 |
| 20 KiB at a time | -0.11 | -0.3 | +0.05 | |
| Zeros are written ahead of writes of up to 256 KiB, and not 64 | -0.14 | -0.7 | -0.02 | With 128 |
| No zeros | +0.29 | +1.3 | -0.01 | |
| 2 MiB of zeros at a time | -0.13 | -0.3 | -0.08 | |
| No small files in a young vault | +0.21 | -0.3 | -0.02 | |
| The heaviest link is encoded first, on the loop's thread | +0.19 | +1.4 | +0.01 | |
| Three goroutines send to the vaults: two measurements | -0.28, -0.14 | 0, -0.2 | 0, -0.10 | |
| A flush does not wait for other links | -0.27 | +0.8 | +0.31 | |
| A vault does not wait for the other gateway | 0 | +0.7 | 0 | |

**A wrong guess.** We suspected the busiest link's receiving goroutine. It is busy for 28 µs of the 92 between its requests, and 15 of those compress.
We also meant to reuse a request's memory, since [collections](tap-costs.md) were much of the tail. But a third of it is the prompt, which the engine, the writer and the compressor hold for different times. Shards and frames are only a quarter, so more headroom was the better lever.

With those changes, in the three calm runs of four:

| From the flush, ms | The median frame | The 99th percentile |
|---|---|---|
| Until its goroutine runs | 0.2 | 0.4 |
| Encoding | 0.6 | 0.9 to 1.1 |
| Waiting for the other links | 0.3 | 0.8 to 1.1 |
| Nine messages | 0.4 to 0.5 | 0.8 to 1.0 |
| Until the eighth vault has answered | 1.8 to 2.0 | 4.6 to 5.4 |
| **All** | **3.4 to 3.6** | **7.7 to 8.7** |

A write in place is synced in 0.7 to 0.8 ms, and 2.8 to 3.0 at p99. One that adds zeros takes 2.2, and 6 to 7. Every frame waits for the eighth of nine, so the disk's tail is now the largest part. Pruning and the request log's writeback share that disk.

## Under faults, and agents

All but the last row are of `tapseal bench --distance --interrupt`. The first run of a fault was on a host that withheld 0.3 to 0.4 cores.

| | Target | Runs |
|---|---|---|
| A frozen rack: the slowest first token | 100 | 251, 78, 91, 70 |
| A gateway 90% frozen: the first token's p99 | 150 | 69, 46, 39 |
| There, the longest gap's p99 | | 607, 402, 411 |
| Agents' calls that take 20 ms to read: added median, p99 | 17, 25 | 14.3, 19.5, in one run |
| 1,875 agents' calls a second among 12,500 requests: added cores | 7: missed | 9.2, 9.1 |

New requests leave a frozen gateway. The answers that it has begun stay there, with a tenth of its processor time, and take 5 s longer.

At 1,875 calls a second, the chats' first tokens took 145 to 325 ms at p99 because of [a bug in the tap](bugs/slices-ran-up-a-wait.md), and now take 31 and 25, or 190 on a starved host. The bare server takes 5. Of the 16.4 cores, taps take 5.9, gateways 7.1 with the stand-in, vaults 2.2 and replicas 1.2; the bare server takes 7.2.

## What stands in the way

- **A gateway has no large item left but compression.** The other 50 µs are a dozen steps of 2 to 8, and five ways to save wake-ups or collections each gained less than the noise.
- **Every round costs nine messages and nine syncs,** whatever its size. That is a third of a vault at 40,000 a second (rounds of 8 ms with one sync each took 31 µs), and most of it on a fleet. Fewer vaults for a frame need a dearer code, which the storage target forbids. What could halve it is a log in four copies for the last few seconds, from which whole segments are coded later. That changes repair, pruning and the reader, and we did not build it.
- **A third of a vault is upkeep,** whose pace is set by promises: how old its knowledge of its peers may be, and how soon damage is found.
