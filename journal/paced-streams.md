# Thousands of paced streams on one link

**The problem.** At a real model's pace a piece is one token, and the busiest of 64 links holds 9,300 streams: 186,000 pieces a second, each hashed, committed and
written to a socket of its own. The first run of 400,000 streams ([scale.md](scale.md)) added 34 ms to the first token at p99, where 25 are allowed, and more than
one stream in a thousand had a gap of a second.

Figures below are from a Xeon VM at 2.3 GHz, with one tap, its gateway and the load generator on six cores, the vaults and replicas on two more, and their files in
memory. The other cores were busy, and one build's p99 could triple from one minute to the next. So builds were run in turn, and only what won every pair is called a gain.

    tapseal up --dir D --taps 1 --gateways 1 --pace 20
    tapseal load --dir D --pace 20 --unstreamed 0 --rate 800 --warmup 16s --duration 1m     # interrupted 8 s after the warm-up

## No one stage is slow

With 6,200 streams, the median first token took 11 ms, against 2.4 on the bare server. From the stages' gauges, on average:

| | ms |
|---|---|
| Down the link, the engine's next turn, the next round, and back up | 5.5 |
| Encoding the frame | 1.0 |
| The vaults | 0.8 |
| Hashing the frame, and the replicas | 1.5 |
| Handing out the frame, whole | 0.5 |
| The rest: queues to write the socket and to read it | about 2 |

We expected the single goroutine at each stage to be the limit, and planned to split frames among several. But none was over two fifths busy, even with 9,300
streams. What had run out was the machine: 5.4 of the six cores, of which the tap took 2.3, the gateway 0.8 and **the load generator 2.3**. Half of it all is
the kernel carrying one small packet and its acknowledgement for each token. The first run's files say the same. Its p99 was made by a few slow machines: at one load, the
median first token was 15 ms on one and 31 on another. More goroutines cannot help there. What can is less work, and doing the urgent work first.

## What we kept

- **First tokens go first.** One piece in 200 begins an answer, and its client feels the whole wait. The others feel only how much it varies. So the tap releases first
  pieces before the rest of their frame, and they have a queue of their own at the writers.
- **Writers start slowly.** Every burst used to start one for each core. They never block, so the next frame and the replicas' answers lay unread until they were done: near
  saturation a commit took 15 to 20 ms. Now the third writer takes a queue of 256 and the fourth 1,296, and one thread is left free.
- **The gateway hashes after the shards have left.** Only the next segment needs its transcripts.
- **The generator runs fewer threads**, for the same reason as the writers.

| 8,300 streams, p50 / p99 in ms | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| First token, before those four | 20.2 / 42.4 | 17.4 / 32.2 | 23.0 / 49.6 |
| After | **13.9 / 30.5** | **12.8 / 30.6** | **15.6 / 32.7** |
| Longest gap, before | 64 / 75 | 61 / 70 | 67 / 76 |
| After | 65 / 75 | 67 / 76 | 64 / 71 |

The four were not measured well apart: singly, each was within the noise. Gaps did not change. Nor did the unpaced load, whose p99 at 4,000 a second was 16 to 19 ms before and 14 to 17 after.

Two changes saved work and no measurable time. The tap reuses the memory of its commits, and so collects garbage every 4.4 s instead of every second. And the generator
knows a chunk that differs from the last only in its text by comparing them, which saved about a fifth of its time in user space. A fuzz test holds that to the full parser.

## What we did not keep

- **Rarer collections still.** With `GOGC=600` the p99 was worse in three pairs of three.
- **One `epoll` loop for the generator's streams**, in place of a goroutine each. It halved the generator's time in user space, but that was 8% of the machine. And its two or three
  threads fell behind: the median longest gap rose from 70-81 ms to 84-134. It never got beyond a sketch.
- **Writing with a raw `sendto`**, unseen by the scheduler: perhaps 4% of the tap's time in the kernel, for the price of `unsafe`.
- **Asking for huge pages** from inside the process. With thousands of cold streams, most of the time in user space is cache and TLB misses, and in two runs each, huge pages saved the
  tap a quarter of it, and the gateway and the generator a little less. They gained nothing unpaced, and nearly doubled the vaults' time in the kernel. So that is left to whoever sets up a tap's host:
  `always` in `/sys/kernel/mm/transparent_hugepage/enabled`.

## The generator flattered us

The bare server's longest gap had a p90 of 54 ms and a p99 of 89, for no reason that we could find in it. A paced run ends by being interrupted, and the generator then closed
its thousands of connections *before* it noted the time. That went down as a gap in the streams that were open. With the time taken first, the bare p99 is 57 ms.

The fault weighs more in a short run, and the first run's bare half lasted 15 s, against five minutes. So its "24 ms added to gaps", from 79.9 to 103.7, was
probably too kind, and cannot be counted as met.

## The gaps of a second

We looked for a timer of one second on the path, and there is none. The first run's histograms for each link and second had the answer.

- Nearly all of those gaps were on three links, which stopped whole at the same instant, for 1.0 s on two of them. A few others stopped once, for up to half a second. None was near a seal or a pruning.
- In those ten seconds the gateways' retention took two or three frame-seconds more than usual. The taps' commits took no longer.
- On the busiest, 8,400 streams had the gap, but only 122 first tokens were late, all by 850 ms or more. That is 150 ms of arrivals: by then a tap takes
  new exchanges to its second gateway, which answered promptly.

So those gateways were waiting for their vaults, while other gateways were not. A stripe goes to nine neighbours out of 27, and waits for seven. Three neighbours must have paused together, as they would on one
host or disk. We infer that, and did not see it. Nothing was changed: a stream cannot move to another gateway, and a frame cannot yet move to other vaults. Keep vaults that are
neighbours in the accord on different hardware.

We weighed three ways to let a frame move, on paper. None helps a ring of nine, where there is nowhere to go.

| Option | What stands in its way |
|---|---|
| Write the frame again, in a new segment on other vaults | Its block's number would name two different stripes, and readers rely on there being one. Its requests would have to move too |
| Stop counting on a vault after 50 ms, not 2 s | Only later segments move. Frames are confirmed in order, so they still wait for the one that is stuck |
| **After 50 ms, send the late shards to the next vaults beyond the stripe as well** | Readers need no change, since they ask every vault. But a quorum must then count different shards on different vaults, end marks must follow the copies, and repair, which infers a stripe's place from any one shard, must be told to ignore them |

The third is the one to build. It changes the rule for confirming a write and the shard's format, to save a pause that costs only time, and so it was left. [A fourth was built later](slowest.md), which leaves repair alone.
