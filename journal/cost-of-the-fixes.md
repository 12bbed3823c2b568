# What the fixes after c5d421db cost

`tapseal bench --pace=0 --rate=10000 --duration=20s` ran on c5d421db and 0356ef3c in turn, three times each, on 32 cores of an AMD EPYC that ran nothing else. No request was refused, and every sample matched.

| What the audit adds | c5d421db | 0356ef3c |
|---|---|---|
| Delay at p50, in ms | 9.1, 7.9, 8.2 | 8.1, 8.5, 8.9 |
| Delay at p99, in ms | 16.7, 12.4, 12.5 | 12.9, 13.9, 16.6 |
| Cores | 7.3, 5.7, 6.2 | 5.9, 6.3, 6.9 |
| Bytes stored for each new byte | 0.73, 0.73, 0.73 | 0.74, 0.74, 0.75 |

The medians of delay and cores are higher, but within the older commit's range, so these runs neither show a cost nor rule a small one out. Each side's worst run was the one from which the host took most time.
The extra storage is the further copies of drawn samples. Nothing was tuned. Slow or absent vaults [cost more](two-lost-disks.md#what-it-costs).

The same was repeated for e3af804f, in which [taps sync their records before they release text](bugs/taps-last-second-is-lost.md).

| What the audit adds | c5d421db | e3af804f |
|---|---|---|
| Delay at p50, in ms | 9.5, 8.5, 8.2 | 9.9, 9.9, 9.7 |
| Delay at p99, in ms | 26.3, 13.4, 15.4 | 41.1, 17.4, 21.0 |
| Cores | 7.3, 6.3, 5.8 | 7.7, 7.8, 7.3 |
| Bytes stored for each new byte | 0.73, 0.73, 0.73 | 0.74, 0.74, 0.74 |

This shows a cost. By the medians it is 1.4 ms at p50, 5.6 ms at p99 and 1.4 cores, of which taps take half. Each side's first run missed the target of 25 ms. The sync was not measured apart from the other fixes.

The tap grew from 27,000 lines to 28,000, and the documents by 1,000 words. Both limits in the tests were raised.

The same was repeated for 9e059a09. The host took time from two runs of each, and the other two had p99s of 17.7 and 22.8 ms.

| What the audit adds | c5d421db | 9e059a09 |
|---|---|---|
| Delay at p50, in ms | 8.9, 8.8, 9.7 | 12.9, 11.2, 9.9 |
| Delay at p99, in ms | 17.7, 40.3, 143.5 | 106.1, 101.6, 22.8 |
| Cores | 6.7, 6.4, 7.1 | 7.9, 7.7, 7.5 |
| Bytes stored for each new byte | 0.73 | 0.74 |

And for ee97ac1e, with `--duration=8s`. The host took time from its last two runs.

| What the audit adds | c5d421db | ee97ac1e |
|---|---|---|
| Delay at p50, in ms | 8.6, 8.5, 8.8 | 9.8, 11.6, 11.3 |
| Delay at p99, in ms | 64.8, 13.7, 14.0 | 17.5, 23.1, 23.4 |
| Cores | 6.4, 6.3, 6.3 | 7.3, 7.8, 7.7 |
| Bytes stored for each new byte | 0.72, 0.72, 0.72 | 0.75, 0.74, 0.74 |
