# The new path, timed against `bab205ae`

**The question.** Does the rebuilt path meet its targets? No row met all of its targets in three runs of three. It is quicker than `bab205ae` at 40,000 a second, and on a usual link.

## Method

VMs of 32 AMD EPYC cores ran nothing else. The builds took turns three times, the old one first, with new clusters each time. The new build's `tapseal bench` drove both, with `--binary`.
Each cell has every run, in order. Times are in ms. ‡: the host withheld over half a core. In every run all samples matched, and no answer was wrong. Single receipts were not looked up with `--sealed`.

## 40,000 chats a second: `f47bbef1`

`--rate 40000 --duration 8s --peers nginx`. Five of the six runs were starved.

| | Target | `bab205ae` | New |
|---|---|---|---|
| Stolen cores | | 1.92‡, 1.62‡, 1.31‡ | 1.38‡, 0.08, 0.67‡ |
| Added, p99 | 25: missed | 5,199, 2,291, 1,027 | 184, 35, 64 |
| Added, median | | 1,528, 136, 49 | 23, 15, 17 |
| Lost, of 320,000 | 32: missed | 4,550, 0, 0, failed | 496, 0, 6,492, refused |
| All servers' cores | | 18.4, 19.4, 20.2 | 17.6, 17.4, 17.2 |
| Its bare server's | | 12.6, 12.5, 12.3 | 9.8, 9.1, 9.4 |
| Added cores | 4: missed | 5.8, 6.9, 7.9 | 7.8, 8.3, 7.8 |
| The same, over `bab205ae`'s bare server | | | 5.0, 4.9, 4.9 |
| Tap, µs a request | | 226, 199, 194 | 153, 152, 151 |
| Gateway, with the stand-in | | 243, 224, 218 | 206, 203, 201 |
| Vaults | | 64, 41, 41 | 41, 43, 41 |
| Replicas | | 43, 31, 31 | 33, 34, 32 |
| Bare server | | 314, 313, 308 | 245, 229, 234 |
| Stored for each new byte | | 0.57, 0.69, 0.73 | 0.66, 0.66, 0.68 |
| nginx before that bare server: added cores | | 3.5‡, 3.9‡, 3.6‡ | 4.4‡, 4.4, 4.0 |
| Its added p99 | | 21.6, 8.2, 17.1 | 4.5, 3.1, 3.0 |

The bare server shares the tap's code for HTTP, and saved more cores than the audited cluster did. So the added cores did not fall, and are about twice nginx's.
The old build was behind in every run, so its cores are not those of carrying the load. Its third audited trial was not starved, only the bare one.

## One link of a fleet: `63f6a2af`

`--distance`. Three rows ran side by side, with `--pin 0-9`, `10-19` and `20-29`, so they shared caches and memory. The links' trials took 10 s. The agents' took 20 s with `--interrupt`, which leaves out long answers and spoils the figures for storage.
Nothing was lost. At most 0.45 cores were stolen from a row, in the old build's second run, and otherwise 0.14. But in the new build's first run the whole VM waited 97 s for the host's processors, and in the old one's second 49 s; the rest waited 1 to 19 s.

| | Target | `bab205ae` | New |
|---|---|---|---|
| **A usual link, 625 a second** ||||
| Added to the first token: median | 14: met twice | 19.8, 20.6, 17.4 | 15.0, 13.4, 13.0 |
| p99 | 24: met once | 35.0, 66.8, 28.0 | 30.2, 24.3, 22.2 |
| Added to the longest gap, p99 | 25: met | 18.1, 30.4, 20.7 | 17.7, 24.0, 12.5 |
| To the whole answer | 25: met | 12.0, 19.5, 10.6 | 9.7, 10.8, 9.4 |
| Stored for each new byte | 0.9: missed | 0.93, 0.91, 0.92 | 0.97, 0.95, 0.96 |
| Shards alone | | 0.88, 0.88, 0.88 | 0.93, 0.92, 0.91 |
| Added cores | | 2.49, 2.38, 2.04 | 2.83, 2.35, 2.32 |
| Tap, µs a request | | 1,878, 1,860, 1,712 | 2,185, 1,930, 1,839 |
| Frames a second | | 144, 141, 148 | 332, 264, 311 |
| **The busiest, `--rate 1250`** ||||
| First token, nothing subtracted: median | 21: missed | 30.5, 33.5, 25.0 | 35.8, 21.9, 21.6 |
| p99 | 40: missed | 94.9, 176.9, 52.0 | 85.1, 56.8, 67.2 |
| Added to the longest gap, p99 | 25: met | 56.6, 37.1, 3.4 | 15.9, 14.9, 17.4 |
| To the whole answer | 25: met twice | 40.1, 105.7, 13.0 | 28.9, 11.3, 15.9 |
| Stored for each new byte | 0.9: missed | 1.04, 1.02, 1.05 | 0.99, 0.97, 0.98 |
| Shards alone | | 0.98, 0.98, 1.01 | 0.95, 0.96, 0.96 |
| Added cores | | 2.78, 2.71, 2.11 | 2.90, 2.34, 2.47 |
| **Agents' calls, `--rate 390 --agents 0.15`** ||||
| Added to the first token: median | 19: met twice | 25.0, 26.3, 22.4 | 20.1, 18.5, 17.9 |
| p99 | 32: met | 40.0, 91.7, 36.1 | 29.1, 31.0, 31.1 |
| Added to the longest gap, p99 | 25: met | 6.8, 29.3, 11.2 | -2.4, 21.9, 1.5 |
| To the whole answer | 25: met | 23.1, 33.5, 21.1 | 1.5, 16.4, 15.9 |
| The chats among them: median | | 17.9, 18.7, 17.1 | 14.0, 13.5, 12.6 |
| p99 | | 32.1, 65.8, 27.8 | 21.8, 19.8, 19.5 |

A usual link's median fell by about 5 ms. It has twice the frames, stores 4% more, and its tap is no cheaper. On the busiest link no gain is shown at p99: the old build's best run beat all of the new one's.

## 64 links: `c947b75f`

`--rate 20000 --taps 64 --duration 6s`. Both builds collapse. The new one loses nothing, but it refuses nothing either: requests wait in the generator, for up to 2.7 s at p99. We have not found why.

| | `bab205ae` | New |
|---|---|---|
| Added at p99, ms | 6,461 (starved), 5,331, 5,310 | 2,836, 1,661, 2,263 |
| Median | 3,350, 1,845, 2,121 | 164, 35, 88 |
| Failed | 28,147, 2,990, 3,600 | 0, 0, 0 |
| Added cores | 10.1, 12.7, 11.5 | 11.2, 11.3, 11.9 |

## Paced chats on eight links: `197b05c4`

`--pace 50 --rate 2500`, over HTTP/1.1, for 6 s with `--interrupt` and epochs of 4 s.

| | Target | `bab205ae` | New |
|---|---|---|---|
| Added at p99, ms | 25: met twice | 27.9, 41.5 (starved), 23.2 | 21.6, 25.3, 24.2 |
| All cores | | 15.5, 15.6, 14.6 | 14.5, 14.9, 14.9 |
| Added cores | | 7.5, 7.4, 6.9 | 5.3, 6.2, 6.3 |

A token costs a tap about 19 µs in both builds. Over half of the fall in added cores is no gain: the new bare server is dearer when paced, at 8.6 to 9.1 cores against 7.7 to 8.2.

## Not run

Paced chats over HTTP/2 or at 2,000 a second, the three faults of `--distance`, agents with `--read-time`, 1,875 agents' calls a second, storage at 20,000, 500 a second, idle, overload, and other APIs.

## After tuning, 40,000 chats a second: `862f2d0b`

The same method, with the [mended generator](many-links.md) for both builds. The delay is the whole answer's. Every sample matched.

| | Target | `bab205ae` | New |
|---|---|---|---|
| Stolen cores, in the worst of a run's trials | | 1.54‡, 0.81‡, 0.22 | 2.40‡, 0.16, 0.03 |
| Added, p99 | 25: missed | 5,273, 890, 347 | 25.7, 25.1, 25.7 |
| The same, to the first token | | 5,269, 884, 343 | 25.1, 24.8, 25.1 |
| Added to the first token, median | | 1,490, 65, 24 | 13.8, 13.0, 12.2 |
| Lost, of 320,000 | 32: met | 5,083, 0, 0 | 0, 0, 0 |
| All servers' cores | | 18.5, 19.5, 19.7 | 15.9, 15.7, 15.1 |
| Added cores, over its own bare server | 4: missed | 6.7, 7.5, 7.7 | 6.2, 6.8, 6.3 |
| Tap, µs a request | | 224, 188, 189 | 149, 144, 139 |
| Gateway, with the stand-in | | 228, 216, 218 | 180, 177, 173 |
| Vaults | | 59, 41, 45 | 36, 37, 33 |
| Replicas | | 37, 30, 34 | 34, 34, 32 |
| Bare server | | 299, 303, 302 | 247, 226, 223 |
| Stored for each new byte | | 0.61, 0.72, 0.71 | 0.49, 0.49, 0.49 |
| nginx before the new bare server: added cores | | | 3.8‡, 3.8, 3.9 |

The delay is now within a millisecond of its target in each run, and over it in each. The audit still costs 1.7 times what nginx does. Much of the fall in storage is owed to [the benchmark's small vocabulary](numbered-words.md).
About half of the slowest 1% were on the busiest link. The stages' own p99s were 10 to 11 ms for the vaults, 8 for the round, 6 to 7 for the commit, and 5 to 6 each for the tap and the link.

## After tuning, one link of a fleet: `9f940caa`

`--distance --interrupt --duration 12s`, with the three rows side by side as before. **The host was unsteady:** the VM waited 39 to 259 s for its processors in each run, and the bare server's own p99 was 12 to 63 ms. Nothing was lost, and every sample matched.

| | Target | `bab205ae` | New |
|---|---|---|---|
| Stolen from the usual link's cores | | 0.56‡, 0.24, 0.09 | 0.53‡, 0.21, 0.18 |
| A usual link, added to the first token: median | 14: missed | 23.3, 20.0, 18.8 | 17.1, 14.2, 14.4 |
| p99 | 24: missed | 70.9, 38.7, 32.9 | 41.8, 28.1, 32.8 |
| To the whole answer, p99 | 25: met once | 34.4, 39.5, 25.2 | 38.6, 35.4, 21.2 |
| The busiest, nothing subtracted: median | 21: missed | 62.5, 39.6, 34.9 | 37.2, 24.4, 24.8 |
| p99 | 40: missed | 187, 135, 108 | 111, 60, 67 |
| Its tap, µs a request | | 1,583, 1,594, 1,591 | 1,419, 1,359, 1,354 |
| Agents' calls, added: median | 19: missed | 29.5, 25.4, 24.6 | 26.7, 20.4, 19.9 |
| p99 | 32: met once | 72.7, 36.1, 39.3 | 80.5, 25.7, 39.1 |

Both builds were slower than on [steadier hosts](gateway-account.md#what-each-change-gains). The medians fell by 3 to 25 ms, and the busiest link's p99 by 40 to 75. No gain is shown in the other two p99s.
