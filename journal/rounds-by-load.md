# One loop for a gateway's frames, and rounds that follow the load

**The rules for a round's length were replaced by [rests](rests.md).**

## The problem

A request took 278 µs in a gateway at 20,000 a second, of which the stand-in takes 85. Each link had a goroutine and a timer for its frames, and each segment of requests a goroutine to compress it.

The length of a round went by the number of links: 4 ms with few, and 8 with over twelve. That was wrong both ways. A fleet had 8 although its delay is what matters, and eight links on one machine had 4 although that cost three cores. At 500 a second a request made more than one frame, since its first token left at once.

Figures are from a quiet machine of 32 EPYC cores, with eight HTTPS links and trials of 3 to 5 s. Costs are µs for each request, and delays are ms to the first token with nothing subtracted, unless they are called added.

## The loop

One loop looks at every link once in a round. It flushes the small frames itself, and then sends each vault one message. Requests are compressed by the goroutine that reads them, after the engine has them. Confirmations call back, so no goroutine waits for one.

| Three runs each | Gateway | Tap | Vaults | Replicas | Frames a second | Median | p99 |
|---|---|---|---|---|---|---|---|
| 20,000 a second, before | 274 to 291 | 300 to 315 | 98 to 99 | 82 to 89 | 1,990 | 11 to 12 | 22 to 24 |
| With the loop, and so rounds of 8 | 229 to 236 | 247 to 250 | 65 to 72 | 63 to 66 | 870 to 990 | 15 to 17 | 27 to 39 |
| 500 a second, before | 1,500 to 1,570 | 1,430 to 1,480 | 2,170 to 2,230 | 1,460 to 1,550 | 530 to 550 | 5 | 11 to 27 |
| With the loop | 900 to 1,080 | 1,050 to 1,280 | 1,080 to 1,330 | 980 to 1,160 | 360 to 380 | 9 | 14 to 15 |
| 2,000 a second, paced, before | 1,140 to 1,220 | 3,980 to 4,410 | 500 to 520 | 530 to 560 | 1,000 | 15 to 16 | 23 to 41 |
| With the loop | 1,030 to 1,070 | 4,080 to 4,270 | 470 to 510 | 520 to 550 | 990 | 16 to 17 | 27 to 29 |

Both sides of the first pair have the first version of [the new compression](compression.md), and in the others only the second side does. Most of the gain is from fewer frames, and not from fewer goroutines.

**One thread for all links was a mistake.** In those runs a flush went aside only from 128 KiB. Four links in a row then took 3.0 ms to encode, where each had taken 0.6 on its own goroutine. A wake-up costs perhaps 15 µs, and there are only 125 rounds a second. So any flush of over 8 KiB now goes aside, and encoding takes 1.2 ms at 40,000 a second.

Each link also keeps a goroutine that sends to its tap. We had meant to send from the thread that reads the vaults' answers. But one large frame would then hold up every link's confirmations, to save one wake-up for each frame.

## The length of a round

[rounds.go](../internal/operator/gateway/rounds.go) has the rules. A queue is the time beyond the quickest recent wait, so distance alone lengthens nothing.

| Option | Result |
|---|---|
| Long whenever a gateway has over two busy links | Not built. It would have given a fleet 8 ms as before, and only the benchmark `distance`, which loads one link, 4 |
| **The same, but only if the vaults answer within 2 ms** | Chosen. The delay can then be spared |
| 16 ms for a light load | At 500 a second the four roles took 1.9 cores and not 2.3 to 2.4. But the median went from 10 to 14, and the p99 from 16 to 24. Taken back, since the aim of 1.2 added cores was still far off. It is in `experiments/rounds` |
| Longer as soon as a queue is as long as a round | Too eager. A calm link in `distance` had 210 to 240 frames a second and not 250, probably since a tap's report of one stall counted for a second. At 40,000 a second rounds stayed near 8 ms, whether we set 4, 6 or 8, and were at times 16 |
| **From one and a half rounds, after averaging again** | Chosen |
| **6 ms under a heavy load** | Chosen: see below |

At 40,000 a second, three trials of 5 s each. The first run's host stole up to 1.5 cores. Queues lengthened some rounds in every row.

| Rounds under a heavy load | Gateway | Frames a second | Median | p99 |
|---|---|---|---|---|
| 8 ms | 175, 193, 195 | 650, 940, 1,000 | 34 with a fifth unanswered, 22, 17 | 1,650, 251, 35 |
| **6 ms** | 198, 195, 190 | 1,200, 1,100, 1,120 | 17, 17, 16 | 32, 43, 33 |
| 6 ms, and early frames | 203, 197, 192 | 1,090, 1,250, 1,190 | 18, 15, 15 | 41, 33, 35 |
| 4 ms, and early frames | 196, 195, 201 | 820, 1,550, 1,490 | 23, 15, 16 | 69, 37, 40 |

The row for 8 ms came first in each run, which may have cost it. So the round's length decides little here. The aim of 180 µs is missed. In an earlier profile at this rate the stand-in took 105, and compression was half of the rest.

Two smaller faults were found by reading. A tap's average of its commits began at 0, which a gateway took for the quickest possible. And one measurement, made by a thread that had been put aside, could set the quickest wait for minutes. It now falls by at most an eighth at a time.

With 64 links and 2,000 requests a second on a busy machine, one run each, the median was 12.6 against 19.2 before all these changes, and the p99 60 against 97.
**With 64 links, the quiet machine did not carry 20,000 a second** in nine trials of 4 s, after 2 s of warming up. The median was 130 to 1,290 ms, whether rounds began at 4, 6 or 8. They grew to about 14, and the four roles took 21 cores. Frames were confirmed in 8 to 10 ms, so the wait was elsewhere. We did not find where, nor run the earlier build so.

Rounds add no channel. A gateway could always choose when its frames leave, and a tap counts that at `link.FrameRate`, which the shortest round stays under.

## Early frames

A frame of over 16 KiB, or about 120 pieces, goes to the tap when its shards leave. [The tap hashes it meanwhile.](../core/tap/receive.go) While rounds are long only to save processor time, frames under 512 KiB wait, since going early costs both ends a wake-up.

| Added in `distance`, two runs | Median | p99 |
|---|---|---|
| No frame is early | 16.0, 17.4 | 27.3, 27.1 |
| Early frames | 14.1, 16.0 | 25.9, 26.0 |
| Agents' calls, with early frames and no time to read them | 19.3, 22.2 | 38.8, 47.7 |

The three ran side by side on 30 cores, with the eager rule above. A third run timed out.

## Agents' calls

Their two writes are still in a row. To send a frame before its recipe is confirmed would save about 5 ms, but every stream on the link would then wait for a recipe that is late. `TestOnlyALargeRequestsOwnAnswerWaitsForItsRetention` promises otherwise. An extra frame as soon as a recipe is confirmed would save up to 2, from the 50 frames a second that `FrameRate` leaves. We built neither.

While rounds are short, a recipe now waits at most 1 ms for others, and not 4. We did not time that by itself.
