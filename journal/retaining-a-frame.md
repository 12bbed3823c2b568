# Where retaining a frame spends its time

**The problem.** With [40,000 paced chats a second on 121 machines](last-runs.md), retaining a frame took 12.0 ms. One round trip with a sync took 3.4.
We had a second's execution trace of four gateways and two vaults, and the kernel's round-trip time for each of their connections.

## The account

| Step | Mean, ms | How we know |
|---|---|---|
| A token waits for its round | 4, before the 12 | Half a round. In 500 traced frames, waits for a place among those in flight were negligible |
| Encoding | 2.1 | The gateways' metric. The slowest frames took 6 to 10, as a segment's first do in a benchmark |
| A round trip to a usual vault | about 4.3 | The kernel. About 1 of that is in the vault, whose syncs take 0.3 to 0.6 |
| Waiting for the eighth of nine | about 5.3 | What is left |
| Waking the goroutine that sends the frame | 0.3 | The traces |

**Two of the eighteen vaults took 10 to 13 ms, from every traced gateway that was using them.** They were neighbours on the ring. With racks a quorum leaves out only one vault, so eight placements of eighteen waited for them.
A frame also sent 10.5 messages, and not 9. When a gateway moved along the ring, its requests' segment went before its frames' did, and meanwhile each frame needed two quorums.

## Steering away from slow vaults

A gateway knows only the vaults that it uses, and a vault cannot see its own network's queues. So each message says how long the last took, and each vault tells all gateways the upper quartile of that.
We did not build probes of unused vaults: they would be few, would have no sync, and would cost an idle cluster a message for each pair.

[The measurement](../internal/operator/retention/swamp_test.go) runs the real writers and vaults on the fake clock, **with a queue in place of each vault's machine**. An even share just saturates two neighbours. Three runs each, in ms:

| | p50 | p90 | p99 |
|---|---|---|---|
| At random, and on around the ring from a late vault | 4.9, 6.6, 4.0 | 20, 19, 16 | 34, 35, 38 |
| At random, and to any other placement from a late vault | 3.0, 5.8, 7.4 | 8.9, 24, 27 | 30, 43, 40 |
| The best of four positions (five runs, whose load began during the greetings) | 3.2, 2.6, 2.8, 3.0, 3.2 | 14, 4.1, 4.6, 5.6, 5.8 | 35, 5.9, 7.0, 20, 8.6 |
| **That, and to any other placement from a late vault** | **2.6, 2.8, 2.8** | **4.3, 4.9, 4.7** | **6.2, 13, 8.0** |

Our first version chose by the clock, and moved up to 10 s later, when the segment ended. Its one run gained nothing at p90: 32 against 34. The choice is now made when a segment needs it.
The bad run that we traced had storms of twins. All gateways that left a late vault went to the first placement after it, which then became late too.
The price is that quick vaults fill sooner, by at most four times their share, or twice on a ring of eighteen. Differences under a fifth, or under 1 ms, move nothing.

Requests now move with their frames. With moves at random times but not that, a frame's messages exceeded the test's limit of 9.4.

## Encoding

A token cost about eight cache misses in a row: a map, its exchange, its piece's two buffers, and the ends of its answer and its copy.

- **Tails.** Tokens gather in a table that the exchange's number indexes, and reach their exchange a dozen at a time, after the shards have left.
- **An arena** holds a frame's small pieces. [That lost once](pieces.md#what-did-not-help), because quick answers had to move. They now grow fourfold within the arena.
- **A segment's first transcripts** are hashed and compressed on several threads.
- **Pieces are sorted,** so that the differences between their numbers are small.

A quiet gateway also runs a confirmed frame's sender on the thread that read the acknowledgement.

These are from a VM of 32 cores, with five HTTP/2 links on five gateways, racks, 3,000 paced chats a second and no draw. Each trial measured 8 s after 11. The first two builds took turns.
The encoding figure includes the work that now follows the sending. Nothing is subtracted from the first token.

| | Encoding, mean ms | Retaining | First token, p50 | p99 | Gateways' cores, with the model | Shards / text | Cores stolen |
|---|---|---|---|---|---|---|---|
| Before | 2.0, 1.8, 1.9 | 6.0, 4.8, 5.9 | 19, 18, 20 | 40, 30, 36 | 4.8, 4.6, 4.9 | 0.89 | 3.1, 1.8, 2.7 |
| All but the sorting | 1.2, 1.2, 1.4 | 3.5, 3.4, 4.7 | 15, 15, 18 | 24, 24, 35 | 3.9, 3.9, 4.2 | 0.89 | 1.1, 1.0, 2.1 |
| All, on another VM | 1.4, 2.3, 1.3 | 4.2, 12.9, 3.2 | 16, 41, 15 | 40, 117, 23 | 3.9, 4.2, 3.6 | 0.87 | 3.6, 7.9, 2.7 |
| There, with transcripts on one thread | 1.5, 2.3, 2.2 | 4.2, 12.2, 12.0 | 17, 39, 36 | 29, 71, 125 | 4.2, 4.3, 4.2 | 0.87 | 4.4, 8.0, 5.0 |

**So much was stolen that only the cores and the storage can be trusted,** and the times follow the stolen cores. Those are averages that include the unpaced trials below. We could not tell the changes' gains apart.

At 20,000 unpaced chats a second on eight links, nothing moved: gateways took 5.5 to 5.8 cores before and 5.6 to 5.7 after, and vaults 2.2 to 2.4.

| Tried there | Result |
|---|---|
| DEFLATE without its history, for inputs over 8 KiB | No clear saving, and shards of 0.73 of the text, from 0.69. Not kept |
| A busy gateway also runs the sender on the acknowledgements' thread | In the quieter trials retaining took 3.7 to 5.1 ms with it, and 3.6 and 3.9 without. Not kept |
| Sending to a vault without its queue's lock | Lost in the noise. Kept, since at 45,000 a second a gateway's goroutines waited 1.4 s a second for that lock |

## What we guessed wrong

- **We believed the processor profiles.** Encoding was 40% of one gateway, 22% of another, and under 2% of the other two, although all four took 1.4 to 2.6 ms over it. We infer that the kernel's tick, which drives the sampling, keeps step with rounds of 8 ms. Traces have no such bias.
- We suspected a vault's one thread. It was idle for a sixth of the time, and the syncs after writing zeros took about 2 ms, twenty times a second.
- We suspected that rounds by the clock make all gateways' shards arrive at once. These machines' clocks differed, and arrivals were spread over the round.
- A benchmark of the writer (`BenchmarkPacedFrames`) shows no gain in total time from tails. Its exchanges lie side by side in memory, as a real gateway's do not.

## What is left

The rest is the network: eighteen packets a frame, which queue in each machine's tunnel with the clients'. Openings still fetch 2 MB for each sample.
With unpaced chats a vault spends about 0.5 ms on a message, mostly in the kernel, and a gateway about 60 µs on compressing a request. Neither has a wasteful step, so 3 cores at 20,000 a second stay out of reach with rounds of 4 ms.
