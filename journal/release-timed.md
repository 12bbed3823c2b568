# This release against `bab205ae`, row by row

**The question.** Which targets of [performance](../docs/internals/performance.md) does this release meet? Those for storage, for the first token on a link of a fleet and under faults, and most of those for paced chats' delay. **Not the main one, nor any for cores.**

## Method

`b9043475` and `bab205ae` took turns on VMs of 32 AMD EPYC cores, the old build first, with `--seed` 1, 2 and 3. The new build's `tapseal bench` drove both, and each was compared with its own bare server.
Later commits changed the collector's headroom and the closing of connections, and were not timed here.

- The time ran short, so most rows have epochs of 3 s, which adds a little to the cores. Peers ran in all three runs at 40,000 a second, and otherwise only in the second, and not for overload, 64 links or the APIs. The rows with fewer than three runs are those that time ran out for. No run was dropped or repeated.
- The `--distance` rows ran three at a time, on ten cores each, and the APIs four at a time on eight. The two idle clusters and 500 a second ran together.
- The usual link had `--interrupt` in its first and third runs, which spoils `stored`. `bab205ae` has no `--read-time`.
- HAProxy did not carry 40,000 a second with the benchmark's eight threads, and neither proxy carried the paced loads within 25 ms. We did not tune them, so that says little about their best.

**Left off the page,** since they were not measured again: 256 links, judging 30,000 samples, losing a node at 20,000 a second, another link's surge, the delay from openings, pruning or repair, a fleet's highest rate, and real engines' throughput. 50,000 a second was not tried.

## What stands in the way

| Missed | Why |
|---|---|
| 25 ms at 40,000 a second | The median is 12.5, of two synced writes in a row and half a round. The rest is bursts, in which every stage doubles. **The [last changes](gateway-account.md#the-last-milliseconds) show no gain in these trials:** [before them](the-new-path-timed.md) it was 25.7, 25.1 and 25.7, on one other seed. They were measured in runs of over 30 s. A trial of 8 s may instead pay for the first growth of the larger heaps, but we have not shown that |
| Cores at 40,000 and 20,000, paced, and for agents | No large item is left in [taps](tap-costs.md), [gateways or vaults](gateway-account.md#what-stands-in-the-way). A third goes on syncs and messages for each round, and longer rounds cost delay |
| Delay at 20,000 and 500 a second | Rounds of 6 to 8 ms, which were chosen to save cores. **At 500 a second the median is worse than `bab205ae`'s,** 8.4 against about 5 |
| Cores when idle, and at 500 a second | [Heartbeats, probes and the copying of facts](commit-account.md#at-rest). A new profile had no item over 6% but gRPC and the scheduler |
| Agents' first tokens | A recipe and then a frame are retained, [one after the other](rounds-by-load.md#agents-calls). **On one machine this release is 2 ms slower at the median than `bab205ae`,** and 1 to 4 at p99, probably since large requests now leave once in a round |
| The whole answer in `--distance` | Not traced. The bare server's own p99 is 35 to 63 ms there, so the difference is noisy |
| 2,500 paced chats, in one run of three | The bare server's own p99 was 39 ms in that run, and 26 to 28 in the others. The cause is not traced |
| Overload | Requests waited 245 to 479 ms at p99 in the generator, before they were sent, which is most of both figures |
| 64 links | The servers take 22 of the 32 cores, and the generator more: see [many links](many-links.md) |

**Among the APIs, the new build stalled twice and the old one less.** In the second run all four clusters that ran together took about 300 ms at p99, and in the third, three took 109 to 147. They share a disk, but we have not found the cause. The old build's worst was 127.
The trials of 4 s before each overload are three more at 40,000 a second. They added 45.5 and 46.9 ms when starved, and 22.5.

## Every run

The names are those of the benchmark's summary. `cores` and `bare_cores` are all the servers'. A run with `stolen` over 0.5 was starved.

### `--rate 40000 --duration 8s`

| | `bab205ae` | New | nginx | HAProxy |
|---|---|---|---|---|
| `added_ms` | 5150.3, 837.1, 727.0 | 25.3, 26.6, 28.2 | 4.9, 11.3, 3.9 | 1501.4, 1698.1, 1249.7 |
| `lost` | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 88, 128, 107 |
| `added_cores` | 7.55, 8.01, 7.72 | 6.65, 6.82, 6.21 | 4.05, 4.53, 3.81 | 11.08, 10.29, 10.39 |
| `stolen` | 0.75, 0.35, 0.49 | 0.08, 0.05, 0.07 | 0.06, 0.56, 0.05 | 0.05, 0.26, 0.04 |
| `matched` | 36, 36, 36 | 36, 36, 36 |  |  |
| `added_first_p50` | 1036.2, 101.8, 47.0 | 12.4, 12.8, 12.5 |  |  |
| `tap_us` | 217, 191, 196 | 140, 140, 137 |  |  |
| `gateway_us` | 229, 214, 226 | 171, 174, 172 |  |  |
| `vault_us` | 57, 39, 44 | 38, 36, 36 |  |  |
| `replica_us` | 35, 29, 33 | 35, 34, 33 |  |  |
| `bare_us` | 296, 298, 309 | 221, 223, 230 |  |  |
| `added_first_p99` | 5150.3, 831.8, 716.6 | 24.8, 26.3, 27.6 |  |  |
| `added_gap_p99` | 35.2, 77.7, 58.3 | 6.7, 6.8, 6.6 |  |  |
| `added_whole_p99` | 5149.9, 837.1, 727.0 | 25.3, 26.6, 28.2 |  |  |
| `raw_first_p50` | 1036.8, 102.5, 47.7 | 13.8, 14.3, 13.9 |  |  |
| `raw_first_p99` | 5152.8, 834.6, 719.4 | 28.4, 29.8, 31.0 |  |  |
| `raw_first_max` | 5374, 1016, 1109 | 55, 56, 57 |  |  |
| `stored` | 0.63, 0.72, 0.69 | 0.48, 0.49, 0.53 |  |  |
| `tap_p99` |  | 6.4, 6.6, 6.9 |  |  |
| `network_p99` |  | 5.4, 4.8, 5.0 |  |  |
| `queue_p99` |  | 7.9, 8.0, 8.0 |  |  |
| `retain_p99` |  | 10.7, 10.0, 10.7 |  |  |
| `commit_p99` |  | 6.5, 7.0, 6.9 |  |  |
| `idle_cores` | 5.6, 5.1, 5.7 | 11.1, 10.1, 10.9 |  |  |
| `gateway_mb` | 601, 572, 626 | 1080, 1184, 1082 |  |  |
| `cores` | 19.3, 20.4, 20.3 | 15.4, 16.1, 15.5 |  |  |
| `bare_cores` | 11.7, 12.4, 12.6 | 8.7, 9.3, 9.3 |  |  |

### `--rate 40000 --duration 2s --sealed -- --epoch=3s`

| | New |
|---|---|
| `added_ms` | 256.8 |
| `lost` | 0 |
| `added_cores` | 5.16 |
| `stolen` | 0.05 |
| `matched` | 24 |
| `added_first_p50` | 13.9 |
| `sealed` | 222278 |
| `cores` | 15.5 |
| `bare_cores` | 10.3 |

### `--distance --interrupt --duration 6s --rate 200 --fault gateway -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 3058.2, 3053.2, 3200.7 | 3012.6, 2887.4, 3003.5 |
| `lost` | 0, 0, 0 | 0, 0, 0 |
| `added_cores` | 1.31, 1.22, 1.21 | 1.54, 1.43, 1.68 |
| `stolen` | 0.00, 0.00, 0.01 | 0.00, 0.00, 0.00 |
| `matched` | 21, 21, 21 | 21, 21, 21 |
| `added_first_p50` | 109.3, 98.6, 77.3 | 10.7, 10.6, 11.3 |
| `raw_first_p50` | 111.6, 100.9, 79.7 | 12.8, 12.6, 13.4 |
| `raw_first_p99` | 286.0, 207.0, 212.4 | 31.3, 86.7, 87.4 |
| `raw_first_max` | 304, 256, 310 | 202, 162, 111 |
| `added_gap_p99` | 266.0, 163.0, 270.8 | 264.0, 157.3, 170.7 |
| `cores` | 1.7, 1.6, 1.6 | 1.9, 1.8, 2.1 |
| `bare_cores` | 0.4, 0.4, 0.4 | 0.4, 0.4, 0.4 |

### `--distance --interrupt --duration 10s --rate 1250 -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 47.9, 38.8, 53.4 | 21.8, 26.5, 21.9 |
| `lost` | 0, 0, 0 | 0, 0, 0 |
| `added_cores` | 2.77, 2.42, 2.72 | 2.33, 2.51, 1.92 |
| `stolen` | 0.00, 0.00, 0.00 | 0.00, 0.00, 0.00 |
| `matched` | 27, 27, 27 | 24, 27, 27 |
| `added_first_p50` | 24.0, 22.3, 24.0 | 13.3, 13.2, 12.9 |
| `added_first_p99` | 45.8, 38.8, 53.4 | 21.8, 21.5, 21.9 |
| `added_gap_p99` | 5.4, 16.9, 17.5 | 5.6, 7.0, 6.2 |
| `added_whole_p99` | 47.9, 36.6, 48.9 | 17.4, 26.5, 16.6 |
| `raw_first_p50` | 26.4, 24.7, 26.4 | 15.6, 15.5, 15.2 |
| `raw_first_p99` | 58.1, 48.9, 64.4 | 34.6, 32.2, 32.8 |
| `raw_first_max` | 73, 76, 95 | 54, 54, 51 |
| `cores` | 4.1, 3.9, 4.1 | 3.6, 3.8, 3.4 |
| `bare_cores` | 1.3, 1.4, 1.4 | 1.3, 1.3, 1.5 |

### `--distance --duration 10s -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 34.3, 37.4, 37.7 | 33.0, 25.7, 30.0 |
| `lost` | 0, 0, 0 | 0, 0, 0 |
| `added_cores` | 2.26, 2.09, 2.12 | 1.98, 1.81, 1.92 |
| `stolen` | 0.00, 0.00, 0.00 | 0.00, 0.00, 0.00 |
| `matched` | 27, 45, 24 | 27, 45, 27 |
| `added_first_p50` | 17.7, 17.0, 17.4 | 12.5, 12.0, 12.0 |
| `added_first_p99` | 31.0, 25.5, 26.9 | 20.1, 16.4, 16.8 |
| `added_gap_p99` | 6.9, 1.1, 12.2 | 7.5, 6.4, 7.4 |
| `added_whole_p99` | 34.3, 37.4, 37.7 | 33.0, 25.7, 30.0 |
| `stored` | 1.07, 0.91, 1.09 | 0.92, 0.80, 0.91 |
| `shards` | 1.00, 0.89, 1.01 | 0.89, 0.78, 0.89 |
| `cores` | 3.1, 2.9, 3.0 | 2.8, 2.7, 2.8 |
| `bare_cores` | 0.8, 0.8, 0.9 | 0.8, 0.9, 0.9 |

### `--distance --interrupt --duration 6s --rate 200 --fault tap-disk -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 883.5, 856.4, 936.2 | 99.7, 92.5, 98.5 |
| `lost` | 0, 0, 0 | 0, 0, 0 |
| `added_cores` | 1.30, 1.41, 1.59 | 1.91, 1.81, 1.53 |
| `stolen` | 0.00, 0.01, 0.00 | 0.00, 0.00, 0.00 |
| `matched` | 21, 21, 21 | 21, 21, 21 |
| `added_first_p50` | 283.1, 271.8, 221.1 | 12.1, 13.0, 12.4 |
| `raw_first_p50` | 285.4, 274.2, 223.4 | 14.1, 15.1, 14.4 |
| `raw_first_p99` | 894.5, 856.6, 918.0 | 54.3, 67.9, 104.6 |
| `raw_first_max` | 955, 931, 937 | 130, 133, 131 |
| `added_gap_p99` | 599.0, 551.1, 579.0 | 99.7, 92.5, 93.5 |
| `cores` | 1.6, 1.8, 2.0 | 2.3, 2.2, 1.9 |
| `bare_cores` | 0.3, 0.4, 0.4 | 0.4, 0.4, 0.4 |

### `--distance --interrupt --duration 10s --rate 390 --agents 0.15 -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 43.5, 34.5, 31.2 | 34.9, 29.0, 28.5 |
| `lost` | 0, 0, 0 | 0, 0, 0 |
| `added_cores` | 2.03, 2.30, 2.02 | 2.48, 2.53, 2.39 |
| `stolen` | 0.00, 0.00, 0.00 | 0.00, 0.00, 0.00 |
| `matched` | 30, 30, 30 | 30, 30, 30 |
| `added_first_p50` | 15.4, 16.6, 15.5 | 12.9, 13.1, 13.1 |
| `agents_added_first_p50` | 22.6, 23.7, 22.3 | 19.9, 20.0, 19.1 |
| `agents_added_first_p99` | 43.5, 34.5, 31.2 | 34.9, 29.0, 28.1 |
| `agents_added_gap_p99` | 11.5, 12.0, 12.9 | 16.4, 10.0, 7.7 |
| `agents_added_whole_p99` | 30.1, 23.8, 24.4 | 24.1, 3.3, 24.8 |
| `added_first_p99` | 25.9, 25.1, 24.9 | 24.5, 19.9, 19.8 |
| `added_gap_p99` | 11.0, 12.4, 12.9 | 15.9, 10.7, 7.8 |
| `added_whole_p99` | 32.8, 23.0, 23.0 | 29.8, 5.0, 28.5 |
| `cores` | 2.6, 3.0, 2.7 | 3.2, 3.3, 3.1 |
| `bare_cores` | 0.6, 0.7, 0.7 | 0.7, 0.7, 0.7 |

### `--distance --interrupt --duration 6s --rate 200 --fault rack -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 242.7, 231.2, 249.2 | 26.4, 48.9, 42.5 |
| `lost` | 0, 0, 0 | 0, 0, 0 |
| `added_cores` | 1.31, 1.28, 1.43 | 1.66, 1.70, 1.71 |
| `stolen` | 0.00, 0.00, 0.00 | 0.00, 0.00, 0.00 |
| `matched` | 21, 21, 21 | 21, 21, 21 |
| `added_first_p50` | 15.0, 15.1, 16.0 | 12.9, 12.2, 12.5 |
| `raw_first_p50` | 17.2, 17.3, 18.3 | 14.9, 14.3, 14.6 |
| `raw_first_p99` | 235.1, 238.0, 255.9 | 31.4, 56.6, 47.7 |
| `raw_first_max` | 268, 265, 275 | 55, 79, 55 |
| `added_gap_p99` | 242.7, 229.3, 238.8 | 26.4, 44.6, 21.0 |
| `cores` | 1.6, 1.6, 1.8 | 2.0, 2.0, 2.1 |
| `bare_cores` | 0.3, 0.3, 0.3 | 0.4, 0.3, 0.4 |

### `--distance --interrupt --duration 10s --rate 390 --agents 0.15 --read-time 20ms -- --epoch=3s`

| | New |
|---|---|
| `added_ms` | 21.7, 20.9, 21.9 |
| `lost` | 0, 0, 0 |
| `added_cores` | 2.30, 2.23, 2.43 |
| `stolen` | 0.00, 0.00, 0.00 |
| `matched` | 30, 30, 30 |
| `added_first_p50` | 12.6, 12.5, 12.5 |
| `agents_added_first_p50` | 13.5, 14.0, 13.8 |
| `agents_added_first_p99` | 10.7, 20.0, 21.9 |
| `agents_added_gap_p99` | -1.4, 9.6, 3.9 |
| `agents_added_whole_p99` | -11.0, 20.9, 8.7 |
| `cores` | 3.0, 2.9, 3.1 |
| `bare_cores` | 0.7, 0.7, 0.6 |

### `--rate 20000 --duration 6s -- --epoch=3s`

| | `bab205ae` | New | nginx | HAProxy |
|---|---|---|---|---|
| `added_ms` | 16.0, 17.1, 16.5 | 15.4, 15.4, 15.7 | 0.4 | 0.6 |
| `lost` | 0, 0, 0 | 0, 0, 0 | 0 | 0 |
| `added_cores` | 7.44, 7.24, 6.29 | 4.10, 4.12, 4.36 | 2.59 | 3.18 |
| `stolen` | 0.01, 0.02, 0.02 | 0.02, 0.01, 0.01 | 0.01 | 0.03 |
| `matched` | 24, 24, 24 | 24, 24, 24 |  |  |
| `added_first_p50` | 10.1, 10.2, 9.7 | 9.9, 10.0, 9.6 |  |  |
| `tap_us` | 261, 257, 247 | 162, 157, 157 |  |  |
| `gateway_us` | 260, 258, 249 | 181, 179, 177 |  |  |
| `vault_us` | 87, 86, 83 | 63, 62, 59 |  |  |
| `replica_us` | 76, 75, 74 | 61, 60, 58 |  |  |
| `bare_us` | 314, 323, 347 | 267, 261, 243 |  |  |
| `stored` | 0.71, 0.71, 0.70 | 0.52, 0.51, 0.50 |  |  |
| `shards` | 0.71, 0.71, 0.70 | 0.49, 0.49, 0.49 |  |  |
| `cores` | 13.6, 13.7, 13.3 | 9.4, 9.4, 9.2 |  |  |
| `bare_cores` | 6.2, 6.5, 7.0 | 5.3, 5.3, 4.9 |  |  |

### `--pace 50 --interrupt --duration 5s --rate 2000 -- --epoch=3s`

| | `bab205ae` | New | nginx | HAProxy |
|---|---|---|---|---|
| `added_ms` | 27.4, 19.8, 18.7 | 19.2, 19.7, 19.3 | 46.0 | 118.7 |
| `lost` | 0, 0, 0 | 0, 0, 0 | 0 | 0 |
| `added_cores` | 6.93, 6.68, 6.03 | 4.89, 5.38, 6.08 | 7.63 | 7.91 |
| `stolen` | 1.04, 0.11, 0.01 | 0.01, 0.01, 0.02 | 0.01 | 0.02 |
| `matched` | 21, 21, 21 | 21, 21, 21 |  |  |
| `added_first_p50` | 14.5, 13.0, 12.3 | 12.3, 12.7, 12.7 |  |  |
| `added_first_p99` | 26.1, 17.7, 16.6 | 16.9, 17.3, 17.8 |  |  |
| `added_gap_p99` | 19.0, 19.1, 9.2 | 17.3, 15.9, 11.3 |  |  |
| `added_whole_p99` | 27.4, 19.8, 18.7 | 19.2, 19.7, 19.3 |  |  |
| `tap_us_token` | 20.94, 20.69, 18.73 | 18.38, 19.29, 20.67 |  |  |
| `bare_us_token` | 16.32, 16.49, 15.04 | 15.57, 16.00, 16.64 |  |  |
| `tap_mb` | 817, 832, 845 | 843, 866, 866 |  |  |
| `cores` | 13.6, 13.5, 12.4 | 11.3, 12.0, 13.1 |  |  |
| `bare_cores` | 6.7, 6.8, 6.3 | 6.4, 6.6, 7.0 |  |  |

### `--pace 50 --interrupt --duration 5s --rate 2500 -- --epoch=3s`

| | `bab205ae` | New | nginx | HAProxy |
|---|---|---|---|---|
| `added_ms` | 29.2, 21.4, 39.9 | 22.0, 20.8, 31.0 | 93.9 | 653.8 |
| `lost` | 0, 0, 0 | 0, 0, 0 | 0 | 0 |
| `added_cores` | 7.52, 6.87, 7.27 | 5.86, 5.79, 5.52 | 7.29 | 7.56 |
| `stolen` | 0.03, 0.01, 0.10 | 0.01, 0.01, 0.09 | 0.01 | 0.02 |
| `matched` | 21, 21, 21 | 21, 21, 21 |  |  |
| `added_first_p50` | 13.8, 13.0, 20.2 | 13.2, 13.1, 15.8 |  |  |
| `added_first_p99` | 20.8, 18.4, 39.9 | 19.0, 17.8, 31.0 |  |  |
| `added_gap_p99` | 29.2, 8.4, 20.8 | 14.3, 19.7, 6.4 |  |  |
| `added_whole_p99` | 24.6, 21.4, 27.4 | 22.0, 20.8, 27.3 |  |  |
| `cores` | 14.9, 14.6, 16.0 | 14.0, 14.0, 15.2 |  |  |
| `bare_cores` | 7.3, 7.7, 8.7 | 8.1, 8.2, 9.7 |  |  |

### `--pace 50 --interrupt --duration 5s --rate 5000 --http2 -- --epoch=3s`

| | `bab205ae` | New | nginx | HAProxy |
|---|---|---|---|---|
| `added_ms` | 24.6, 25.5, 30.5 | 21.0, 22.4, 21.8 | 389.8 | 182.2 |
| `lost` | 0, 0, 0 | 0, 0, 0 | 0 | 1640 |
| `added_cores` | 8.28, 8.77, 8.85 | 6.21, 6.27, 6.72 | 14.13 | 14.68 |
| `stolen` | 0.03, 0.11, 0.10 | 0.01, 0.01, 0.11 | 0.03 | 0.02 |
| `matched` | 21, 21, 21 | 21, 21, 21 |  |  |
| `added_first_p50` | 14.5, 15.0, 16.4 | 13.1, 13.6, 14.3 |  |  |
| `added_first_p99` | 24.6, 25.2, 29.6 | 21.0, 19.9, 21.5 |  |  |
| `added_gap_p99` | 23.3, 14.0, 26.0 | 12.7, 22.4, 11.4 |  |  |
| `added_whole_p99` | 23.0, 25.5, 30.5 | 20.0, 20.5, 21.8 |  |  |
| `cores` | 16.1, 16.5, 17.2 | 13.3, 13.4, 14.9 |  |  |
| `bare_cores` | 7.8, 7.7, 8.4 | 7.1, 7.1, 8.2 |  |  |

### `--rate 1875 --agents 1 --duration 6s -- --epoch=3s`

| | `bab205ae` | New | nginx | HAProxy |
|---|---|---|---|---|
| `added_ms` | 21.4, 20.4, 22.3 | 24.8, 24.8, 23.6 | 1.6 | 2.1 |
| `lost` | 0, 0, 0 | 0, 0, 0 | 0 | 0 |
| `added_cores` | 8.96, 9.10, 9.79 | 7.34, 7.26, 7.46 | 0.81 | 1.35 |
| `stolen` | 0.01, 0.01, 0.01 | 0.02, 0.01, 0.02 | 0.01 | 0.01 |
| `matched` | 21, 21, 21 | 21, 21, 21 |  |  |
| `agents_added_first_p50` | 13.9, 13.7, 14.6 | 16.0, 16.2, 16.5 |  |  |
| `agents_added_first_p99` | 21.4, 20.4, 22.3 | 24.8, 24.8, 23.6 |  |  |
| `agents_added_gap_p99` | -1.9, -1.8, -1.7 | -1.8, -1.8, -2.0 |  |  |
| `agents_added_whole_p99` | 21.0, 19.8, 21.8 | 24.2, 24.2, 23.2 |  |  |
| `stored` | 0.96, 0.99, 0.91 | 0.89, 0.89, 0.89 |  |  |
| `stored_for_samples` | 0.12, 0.15, 0.09 | 0.11, 0.13, 0.13 |  |  |
| `cores` | 13.0, 13.1, 14.1 | 11.3, 11.2, 11.7 |  |  |
| `bare_cores` | 4.0, 4.0, 4.3 | 4.0, 4.0, 4.2 |  |  |

### `--idle --duration 10s`

| | `bab205ae` | New |
|---|---|---|
| `added_cores` | 0.78, 0.82 | 0.74, 1.49 |
| `stolen` | 0.01, 0.02 | 0.01, 16.07 |
| `matched` | 27, 27 | 27, 27 |

### `--idle --taps 64 --duration 10s`

| | `bab205ae` | New |
|---|---|---|
| `added_cores` | 2.39, 2.54 | 2.36, 4.60 |
| `stolen` | 0.01, 0.03 | 0.01, 15.98 |
| `matched` | 27, 27 | 27, 27 |

### `--rate 500 --duration 10s`

| | `bab205ae` | New | nginx | HAProxy |
|---|---|---|---|---|
| `added_ms` | 10.0, 14.7 | 14.4, 227.8 | 0.0 | 0.0 |
| `lost` | 0, 0 | 0, 0 | 0 | 0 |
| `added_cores` | 3.08, 3.18 | 1.87, 3.10 | 0.06 | 0.09 |
| `stolen` | 0.01, 0.05 | 0.01, 15.61 | 0.00 | 0.00 |
| `matched` | 36, 36 | 36, 36 |  |  |
| `added_first_p50` | 4.7, 5.2 | 8.4, 44.2 |  |  |
| `cores` | 3.4, 3.5 | 2.2, 3.4 |  |  |
| `bare_cores` | 0.3, 0.4 | 0.3, 0.3 |  |  |

### `--rate 20000 --duration 4s --overload -- --epoch=3s`

| | `bab205ae` |
|---|---|
| `added_ms` | 30.9, 41.8, 20.9 |
| `lost` | 0, 0, 0 |
| `added_cores` | 8.94, 8.87, 8.61 |
| `stolen` | 1.65, 2.46, 0.09 |
| `matched` | 21, 21, 21 |
| `added_first_p50` | 14.7, 16.3, 10.9 |
| `overload_carried` | 29397, 29804, 39701 |
| `overload_answer_p99` | 2527, 2249, 465 |
| `overload_refusal_p99` | 0, 0, 0 |
| `overload_refused` | 0, 0, 0 |
| `overload_failed` | 0, 0, 0 |
| `overload_unsent_p99` | 2062, 2000, 260 |
| `overload_starved` | yes, yes, no |
| `cores` | 16.1, 15.8, 15.1 |
| `bare_cores` | 7.2, 7.0, 6.5 |

### `--rate 40000 --duration 4s --overload -- --epoch=3s`

| | New |
|---|---|
| `added_ms` | 45.5, 46.9, 22.5 |
| `lost` | 0, 0, 0 |
| `added_cores` | 6.72, 6.77, 7.20 |
| `stolen` | 2.23, 1.06, 0.04 |
| `matched` | 24, 24, 24 |
| `added_first_p50` | 18.4, 16.8, 12.7 |
| `overload_carried` | 33023, 35150, 46363 |
| `overload_answer_p99` | 580, 660, 409 |
| `overload_refusal_p99` | 406, 567, 306 |
| `overload_refused` | 186854, 181362, 128169 |
| `overload_failed` | 0, 0, 0 |
| `overload_unsent_p99` | 378, 479, 245 |
| `overload_starved` | yes, no, no |
| `cores` | 15.8, 16.4, 16.4 |
| `bare_cores` | 9.1, 9.6, 9.2 |

### `--rate 3000 --taps 2 --duration 3s --load=--api=count_tokens -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 57.2, 58.6, 60.1 | 37.5, 308.4, 25.0 |
| `lost` | 0, 0, 0 | 0, 0, 0 |
| `added_cores` | 2.67, 2.82, 2.52 | 2.02, 2.33, 2.30 |
| `stolen` | 0.01, 0.28, 0.00 | 0.01, 0.27, 0.01 |
| `matched` | 18, 18, 18 | 18, 18, 18 |
| `added_first_p50` | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| `cores` | 3.6, 3.7, 3.4 | 2.8, 3.1, 3.0 |
| `bare_cores` | 0.9, 0.9, 0.9 | 0.8, 0.8, 0.7 |

### `--rate 3000 --taps 2 --duration 3s --load=--api=responses -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 59.6, 61.7, 64.3 | 33.4, 305.2, 25.5 |
| `lost` | 0, 0, 0 | 0, 0, 0 |
| `added_cores` | 2.64, 2.79, 2.45 | 2.14, 2.37, 2.38 |
| `stolen` | 0.00, 0.30, 0.00 | 0.01, 0.23, 0.01 |
| `matched` | 18, 18, 18 | 18, 18, 18 |
| `added_first_p50` | 23.3, 22.9, 27.1 | 14.2, 18.5, 13.0 |
| `cores` | 3.7, 3.8, 3.4 | 3.0, 3.2, 3.2 |
| `bare_cores` | 1.0, 1.0, 1.0 | 0.9, 0.8, 0.8 |

### `--rate 3000 --taps 2 --duration 3s --load=--api=completions -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 70.5, 65.4, 69.6 | 36.4, 295.5, 27.7 |
| `lost` | 0, 0, 0 | 0, 0, 0 |
| `added_cores` | 2.30, 2.55, 2.42 | 1.94, 2.35, 2.16 |
| `stolen` | 0.02, 0.26, 0.01 | 0.01, 0.21, 0.00 |
| `matched` | 18, 18, 18 | 18, 18, 18 |
| `added_first_p50` | 39.0, 28.0, 30.7 | 14.4, 21.2, 14.1 |
| `cores` | 4.4, 4.6, 4.4 | 3.8, 4.2, 4.0 |
| `bare_cores` | 2.1, 2.1, 2.0 | 1.9, 1.9, 1.8 |

### `--rate 3000 --taps 2 --duration 3s --load=--api=messages -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 53.2, 57.1, 56.1 | 32.8, 309.4, 26.7 |
| `lost` | 0, 0, 0 | 0, 0, 0 |
| `added_cores` | 2.46, 2.78, 2.40 | 2.16, 2.42, 2.45 |
| `stolen` | 0.01, 0.30, 0.00 | 0.01, 0.24, 0.00 |
| `matched` | 18, 18, 18 | 18, 18, 18 |
| `added_first_p50` | 22.0, 22.8, 25.5 | 14.3, 18.2, 12.4 |
| `cores` | 3.4, 3.7, 3.3 | 3.0, 3.2, 3.2 |
| `bare_cores` | 1.0, 0.9, 0.9 | 0.8, 0.8, 0.8 |

### `--rate 3000 --taps 2 --duration 3s --load=--unstreamed=1 -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 61.2, 50.9, 52.2 | 28.0, 36.6, 12.8 |
| `lost` | 0, 0, 0 | 0, 0, 0 |
| `added_cores` | 2.44, 2.89, 2.92 | 2.30, 2.43, 2.56 |
| `stolen` | 0.01, 0.08, 0.02 | 0.00, 0.06, 0.00 |
| `matched` | 18, 18, 18 | 18, 18, 18 |
| `added_first_p50` | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| `cores` | 3.5, 4.0, 4.0 | 3.1, 3.3, 3.3 |
| `bare_cores` | 1.1, 1.1, 1.1 | 0.8, 0.9, 0.8 |

### `--rate 3000 --taps 2 --duration 3s --load=--api=rerank -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 59.6, 126.8, 48.2 | 27.1, 31.5, 147.4 |
| `lost` | 0, 0, 0 | 0, 0, 0 |
| `added_cores` | 2.60, 2.63, 2.55 | 1.14, 1.38, 2.08 |
| `stolen` | 0.02, 0.13, 0.03 | 0.00, 0.06, 0.00 |
| `matched` | 18, 18, 18 | 18, 18, 18 |
| `added_first_p50` | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| `cores` | 4.4, 4.4, 4.3 | 3.7, 3.9, 3.8 |
| `bare_cores` | 1.8, 1.8, 1.8 | 2.5, 2.6, 1.7 |

### `--rate 3000 --taps 2 --duration 3s -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 58.3, 58.7, 58.0 | 28.2, 31.4, 108.6 |
| `lost` | 0, 0, 0 | 0, 0, 0 |
| `added_cores` | 2.82, 2.65, 2.51 | 2.08, 2.24, 2.11 |
| `stolen` | 0.02, 0.14, 0.02 | 0.00, 0.07, 0.02 |
| `matched` | 18, 18, 18 | 18, 18, 18 |
| `added_first_p50` | 20.1, 27.0, 27.2 | 13.8, 14.8, 11.2 |
| `cores` | 3.9, 3.8, 3.6 | 3.0, 3.2, 3.0 |
| `bare_cores` | 1.1, 1.1, 1.1 | 0.9, 0.9, 0.9 |

### `--rate 3000 --taps 2 --duration 3s --load=--api=embeddings -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 55.4, 57.5, 56.6 | 35.4, 30.2, 135.6 |
| `lost` | 0, 0, 0 | 0, 0, 0 |
| `added_cores` | 2.71, 2.49, 2.48 | 1.41, 1.80, 1.99 |
| `stolen` | 0.01, 0.13, 0.02 | 0.01, 0.07, 0.01 |
| `matched` | 18, 18, 18 | 18, 18, 18 |
| `added_first_p50` | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| `cores` | 4.6, 4.5, 4.4 | 3.9, 4.2, 3.9 |
| `bare_cores` | 1.8, 2.0, 2.0 | 2.5, 2.4, 1.9 |

### `--rate 20000 --taps 64 --duration 4s -- --epoch=3s`

| | `bab205ae` | New |
|---|---|---|
| `added_ms` | 1736.2, 3080.8, 3111.8 | 76.4, 103.0 |
| `lost` | 75, 2340, 3833 | 0, 0 |
| `added_cores` | 12.53, 10.88, 12.23 | 11.64, 11.82 |
| `stolen` | 0.05, 0.20, 0.05 | 0.03, 0.10 |
| `matched` | 21, 21, 21 | 21, 21 |
| `added_first_p50` | 148.7, 415.2, 171.2 | 24.7, 30.8 |
| `cores` | 22.6, 21.9, 22.5 | 21.6, 21.7 |
| `bare_cores` | 10.0, 11.0, 10.3 | 10.0, 9.9 |
