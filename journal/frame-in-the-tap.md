# A paced frame's way through the tap

**The problem.** With 64 paced links [on separate machines](last-runs.md), a tap's commit took 9.9 ms and its release 1.5, where a round trip with its sync takes 3.4. A token cost the tap 9 µs.

## Where the time went

These are from execution traces of one second, of three of that run's taps. Each has 125 frames.

| For each frame, in ms | The busiest | A usual one | One on a slow host |
|---|---|---|---|
| Checking, encoding, hashing and sending records | 4.8 | 3.7 | 4.5 |
| The release waits for the replicas | 3.9 | 4.8 | 5.4 |
| Handing over | 2.3 | 1.3 | 1.6 |
| A writer waits for a thread | 0.4 | 0.6 | 0.9 |
| The tap's threads | 4 | 3 | 3 |
| Writes to clients | 190 | 65 | 45 |
| The trace's one collection lasted | 22 | over 21 | 51 |

- **Writers kept up with the release.** So an HTTP/2 connection got up to five packets for each frame. They were most of the host's packets, and shards and records queued behind them.
- **A frame was hashed on one thread, or two.** A tap that uses 1.1 cores got three threads, and shared a frame only from four. The trees were never shared.
- **Cache misses were about a third of the tap's time,** judged by the lines on which the profile's samples fell. A piece is encoded, released and written on three cores, 20 ms after its stream's last.
- **The tail has the collector in it.** On the slow host one collection kept the tap behind its frames for 75 ms.

The roofline is the hashing. A token takes about 15 blocks of SHA-256, which is 0.9 µs there, and 1.5 with the library's overhead. No change of format was tried.

## What we kept

- A release is queued whole before any of it is written, first tokens apart.
- Each part of 64 pieces hashes its own subtree. A tap with large frames gets up to three more threads.
- Each part first reads its transcripts in a tight loop, so that the misses overlap. In one pair of profiles, hashing fell from 19% of the tap to 14%.

We measured on 32 cores, for 5 s after a warm-up of 8 or 9, with the builds in turn. The new one still read calls ahead too (see below).

    tapseal up --dir D --https --taps 2 --pace 50 --epoch 5s --samples 100
    tapseal load --dir D --pace 50 --rate 1600 --seed 7 --http2

**The host stole up to 20 cores, and latency followed that, whatever the build.** So these runs show no gain in time, and the changes were not told apart. With two links:

| Each of three rounds | Stolen | Taps' cores | Thousands of writes a second | Commit, ms | First token's p99 |
|---|---|---|---|---|---|
| Before | 16.4, 16.3, 8.1 | 2.8, 3.0, 3.5 | 15, 19, 32 | 28, 19, 8.7 | 770, 233, 76 |
| After | 19.9, 17.7, 0.6 | 2.2, 2.7, 2.6 | 7, 9, 21 | 47, 24, 3.0 | 585, 215, 29 |
| With each frame on one thread | 17.1, 15.3, 3.4 | 2.4, 2.6, 2.8 | 9, 11, 20 | 23, 18, 5.8 | 232, 154, 40 |
| With rarer collections | 0.0, 6.8, 1.5 | 2.6, 2.8, 2.9 | 22, 18, 21 | 2.8, 7.4, 3.8 | 20, 149, 34 |

A thread that loses its core holds up its part, and so the frame. Sharing may therefore lose on a starved host.

With eight links at 4,500 a second, one pair of runs had under 3 cores stolen. The new build had rarer collections there.
Writes fell from 73,000 a second to 35,000, and the taps from 8.2 cores to 8.0. The first token's p99 was 76 ms before and 89 after.

## What we did not keep

**Reading each call ahead,** before it is encoded, released and written, is in `experiments/prefetch`. We expected it to save a quarter of the tap. On a busy machine, those three steps took 2.8 to 3.8 times as long as the hashing
in four profiles with it, and 2.9 to 3.9 times in three without. It cost 50 lines, and reads without a lock.

**Copying the receipt for a stream's text so far after the writers had started** was in the builds measured above.
It [gave wrong receipts](bugs/cut-during-a-release.md).

**Rarer collections** gave a tap the other nodes' headroom. Each tap took about 70 MB more, and the gain was not shown. `GOGC` can still try it.

**Spacing a stream's writes** is in `experiments/spacing`. On a tap with 256 connections, a stream rests for its mean gap plus 16 ms after each write, unless it is beginning or ending.

| HTTP/1.1, as above | Stolen | Taps' cores | The generator's | Thousands of writes | First token's p99 | Longest gap's p99 |
|---|---|---|---|---|---|---|
| Without | 2.3, 6.7, 6.7 | 6.2, 6.4, 6.4 | 6.3, 6.3, 6.4 | 277, 271, 271 | 30, 66, 98 | 46, 64, 78 |
| With | 9.4, 5.8, 5.3 | 4.8, 5.1, 5.1 | 4.0, 4.0, 4.1 | 158, 157, 156 | 222, 69, 51 | 131, 89, 71 |

It saves a fifth of the tap, and the bare server could do the same. But 4,500 a second on eight links still took seconds, with 3 cores stolen.
It spends most of what may be added to a gap, and would put 90 more lines in the sealed box.

**Unpaced requests** were profiled and left alone. System calls are a fifth of their cost, allocation an eighth, and hashing and parsing about 6% each.
