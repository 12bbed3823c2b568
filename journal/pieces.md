# What a piece and a request cost in the tap and the gateway

**The problem.** At 3,000 requests a second and 50 tokens a second, 630,000 pieces a second pass through gateways and taps, so a microsecond for each is 0.6 of a core.
Flat out, at 20,000 requests a second, 50 µs for each request is a core. And [frames.md](frames.md) left a gap in paced streams unexplained.

Costs are from `perf record -a -g` while `tapseal load` ran against `tapseal up --https --taps 8`. "32 cores" is a quiet VM with AMD EPYC cores, at the rates above. "14 cores" is part of a
busy one, at a quarter to a third of those rates, where blocks are smaller and everything costs more. A cost for each piece is the time divided by all tokens, although a fifth of answers are not streamed.
Each figure is one run unless it is a range. Two runs of one build differ by about a tenth.

## The roofline

| For each piece, in µs, on 32 cores | Its floor | As it was | |
|---|---|---|---|
| The kernel sends one packet over loopback | | 8.0 | The bare server pays this too |
| A writer encrypts it and makes the call | 0.3 | 2.2 | And this |
| The tap releases it | 0.1 | 0.9 | And most of this |
| The tap checks and hashes it | 0.7 | 1.4 | The floor is `go test ./core/link -bench HashingAPiece`: seven blocks of SHA-256 in six calls |
| The gateway gathers it, puts it in columns and hashes it | 0.1 | 1.1 | |
| The generator reads and checks it | | 13.5 | |

Floors without a command are estimates, for data that is in the cache. It never is: a stream's next token comes 20 ms later, after 12,000 other streams have had theirs.
So nearly everything above the floors is cache misses, and **the audit's own share is about 3 µs of 27**. No change to the signed formats could win more than the 0.7, so none was tried.

Flat out, the largest cost of the audit's own was compression: 104 µs a request, where a benchmark of the same encoder takes 35 to 44.

## Compression waits for its table

A link's encoder is used once in a round, for a few prompts, and usually on another core than the last time. That is enough to touch every line of its hash table, and each is a miss.
So much of this cost is really for each frame, and it grows as rounds shorten. A benchmark shows it if hundreds of encoders take turns:

| Prompts of the reference load | Size / text | µs a prompt in blocks of 8: one encoder; 300 | In blocks of 2 |
|---|---|---|---|
| zstd at its fastest, as it was | 0.34 | 44; 83 | 48; 170 |
| DEFLATE at level 1 | 0.36 | 27; 54 | 40; 121 |
| **DEFLATE with no table kept, and 8 KiB of history** | **0.39** | **37; 40** | **50; 53** |
| The same with no history | 0.41 to 0.44 | 36; 31 | 33; 43 |
| S2, then Huffman | 0.46 to 0.51 | 25; 24 | 36; 33 |

A window of 32 KiB for zstd saved a third, and a new zstd stream for each block saved 40% at a size of 0.37. Level 1 was in use for a while, until a profile showed it waiting for its table too.

| In a cluster on 14 cores | µs a request: flat out; paced | Shards / text: flat out; paced |
|---|---|---|
| zstd | 189; 383 | 0.62; 0.79 |
| DEFLATE at level 1 | 131; 227 | 0.67; 0.86 |
| **With no table kept** | **93; 142** | **0.70; 0.90** |

**The price is an eighth more storage** on busy gateways. The limits are 0.75 of the text, and 1 when paced. A gateway that served eight links at 1,000 requests a second in all took 0.751 on disk,
so a gateway now counts as busy only from 6 MiB a second, where it was 4. Below that it uses zstd's default level, as before.
Just above it, the vaults' files grew by 0.68 of the text flat out, with four links to a gateway, and by 0.85 paced.

## What each other change gains

| Change | By itself, for each piece | |
|---|---|---|
| The gateway hashes 32 pieces at a time, or when it saves a transcript | 0.83 to 0.55 µs for columns and hashes | 32 cores. Quick answers and their prompts are now never hashed there |
| A transcript holds its two hash states by value | 1.11 to 0.93 µs to hash and build the tree | 32 cores. With a warm cache it is no faster, since each step restores the state |
| A token waits in its call's first cache line, and the writer encodes it | 0.90 to 0.72 µs to release | 32 cores. A stream also holds one buffer less |
| A tight loop reads each exchange and call before the release | 1.07 to 0.74 µs to release | 14 cores |
| A writer reads each of its 16 replies' objects before it writes any | 2.1 and 2.4 µs in user space, to 1.3 and 1.5 | 14 cores, two pairs of runs. The bare server gains this too. The cipher's state is out of reach |
| The socket keeps its descriptor, and uses `sendmsg` | about 0.1 µs, within the noise | It pays for the encoding that the writers took over. We went back to `write`, because the race detector does not see `sendmsg` as a hand-over, and reported false races |
| The tap reuses its buffer for batches of requests | none: 4 µs a request by the profile before, but not seen in the totals | 14 cores |

Together they save about one core at 3,000 requests a second, by adding up these rows. We could not measure a change in latency.

## What did not help

| Idea | Result |
|---|---|
| Huge pages, asked for every second on the heap's mappings | Nothing. With `MADV_COLLAPSE` too, taps and gateways spent a tenth less in user space and more in the kernel, and one gateway stalled for 71 ms |
| Huge pages, asked for on a large allocation that is freed at the start | Most of the heap got them. Time in user space fell by 3%, which is noise |
| Laying a frame's pieces end to end in the gateway | 0.2 µs less for each paced piece, and 5 µs more for each quick answer, whose piece must then move to grow. Taken back |
| A tight loop before the tap validates pieces | Nothing |
| A cheaper system call | We expected 0.6 µs from avoiding `vfs_write`. That time was a miss on the file's structure, which `sendmsg` has too |
| Another congestion control than BBR | Not tried, since BBR is under 0.2 µs a token in the profile |

## The gap

We suspected garbage collection, or the saving of transcripts when a segment begins. So we logged when each frame passed each stage, and when each collection ended. This is the busiest link,
on 32 cores at 3,000 requests a second, with almost no stolen time and four samples an epoch:

| p50 / p99, ms | Between flushes | Encoding | Vaults | To the tap | Hashing | Replicas | Release | Longest gap, all links |
|---|---|---|---|---|---|---|---|---|
| As it was | 8.0 / 20 | 2.9 / 18 | 2.4 / 13 | 2.9 / 95 | 2.5 / 26 | 5.0 / 27 | 1.3 / 12 | 57 / 228 |
| With the data in memory, and the first three changes | 8.0 / 11 | 2.4 / 7.7 | 1.3 / 4.1 | 0.2 / 3.6 | 2.2 / 5.9 | 0.6 / 3.9 | 1.0 / 3.8 | 32 / 91 |

It was neither. Every stage has a long tail, even hashing, which waits for nothing, and most of the worst frames were near no collection. **The threads are waiting for a processor.**
On average 43 of them stood in the kernel's run queues, while 5.3 cores were idle. We infer that Linux has stopped looking for an idle core when it wakes a thread, as it does at about 85% of use, and did not test that.

The rest is arithmetic. Rounds of 8 ms turn a period of 20 ms into gaps of 16 and 24. And a stream has about 200 tokens, so even the *median* stream's longest gap holds the 99.5th percentile of the change in delay between two frames.

So that machine is full at 27 cores, of which the generator and the bare server's work take 18 or 19. What shortens the gap is fewer wake-ups and syncs, and cheaper pieces do little for it.
