# Each target on one machine, against the baseline and the first version

**The question.** After the work on agents, frames and overload, which targets of [performance](../docs/internals/performance.md) are met?

## Method

VMs of 32 AMD EPYC cores without AVX-512, with the generator on the same one. Eight HTTPS links, four replicas, real
syncs and draws. The builds took turns, three times, and each trial had new clusters.

```sh
tapseal bench --duration 6s --pace 0 --rate 20000 -- --epoch=4s --samples=80
```

Each build ran its own benchmark and generator. [The baseline](baseline.md), `ebf66e9f`, has no agents, so `c1ea905a`
sent those to it, with `--binary` and `--generator`. The first version is `8404ab6a`, whose stand-in is slower.

Each cell has every run, in order. Times are in ms. The p99 is the worst of first token, gap and whole answer. *Stolen*
is the cores that the host withheld from the audited trial: distrust a run with over 0.5. In every run the audit kept
up, and every verdict was a match.

## `ccb56a84`

| Load | Build | Added, p50 | Added, p99 | The audit's own cores | Stolen |
|---|---|---|---|---|---|
| 20,000/s | First version | 17.3, 12.6, 11.6 | 39, 22, 18 | 7.3, 6.6, 5.8 | 2.80, 0.12, 0.01 |
| | Baseline | 15.3, 13.6, 12.4 | 33, 28, 19 | 8.1, 8.1, 7.2 | 2.18, 0.94, 0.07 |
| | New | 10.5, 9.3, 9.3 | 18, 15, 23 | 8.1, 7.1, 7.7 | 0.64, 0.03, 0.02 |
| 40,000/s | Baseline | 18, 16, 17 | 265, 43, 238 | 8.1, 8.3, 8.3 | 0.11, 0.02, 0.04 |
| | New | 110, 19, 31 | 990, 504, 554 | 8.5, 7.9, 8.1 | 0.13, 0.02, 0.10 |
| 2,500/s, `--pace 50 --interrupt` | Baseline | 39, 33, 16 | 90, 103, 56 | 8.8, 8.3, 7.8 | 0.91, 1.02, 0.13 |
| | New | 25, 13, 13 | 58, 38, 22 | 7.2, 7.0, 8.1 | 1.52, 0.02, 0.02 |
| 1,875/s, `--agents 1` | Baseline | 47, 40, 46 | 2,237, 471, 728 | 15.8, 16.2, 16.7 | 0.40, 0.13, 0.33 |
| | New | 13.6, 14.5, 12.4 | 21, 24, 19 | 10.1, 10.6, 9.5 | 0.19, 0.28, 0.02 |

The baseline refused 1,626, 0 and 106 agents' calls. Nothing else was refused or failed, as far as was read: the counts
of the new build's third run at 20,000 were cut from the output, but it passed as sustained.

- **Agents' calls are within 25 ms in all three runs.** The vaults stored 1.77, 1.38 and 1.43 bytes for each new one, of
  which drawn samples were 0.93, 0.56 and 0.59. The baseline stored 13.6 to 13.8. Chats took 0.71 to 0.73, and 1.05 to
  1.07 when paced.
- **At 40,000 a second the new build is worse than the baseline, in each pair, on a quiet host.** At p99, requests waited
  648, 303 and 434 ms at the clients, which is [the collapse of HTTP/1.1](arrears.md#what-collapses). Taps took 7.5, 6.9
  and 7.1 cores, against 6.0, while replicas fell from 2.4 to 1.5. We did not trace which change costs the taps that core.
- At 20,000 the median is a fifth to a quarter shorter than in the older builds' quiet runs. **No gain is shown at p99
  or in cores:** the older builds' slow runs are those with stolen time, and the first version took about a core less.
- Paced, the audit added 58, 22 and 20 ms to the first token. It was the longest gap that missed 25 in the second run.

## `f682bcf5`: a run that the host spoiled

On another VM, the host withheld up to three quarters of the cores, from the first bare trial on. The bare server
collapsed too, so differences mean nothing, and several were negative. These are the audited cluster's whole times.

| Load | Build | First token, p50 | Whole answer, p99 | Failed | Stolen |
|---|---|---|---|---|---|
| 500/s | Baseline | 6, 173, 203 | 15, 323, 566 | 0 | 0, 23.3, 23.8 |
| | New | 211, 153, 86 | 953, 312, 194 | 0 | 23.4, 23.3, 19.5 |
| 8,000/s, `--agents 0.15 --huge 0.001`: chats | New | 9,527, 7,741, 6,050 | 10,863, 8,610, 8,954 | 40,776, 40,711, 36,669 | 22.6, 22.6, 21.0 |
| 28,000/s | New | 5,898, 4,053 | 11,403, 5,530 | 153,245, 28,447 | 18.3, 11.9 |

So the mixed load has no figure, and the highest rate within 25 ms is known only to lie between 20,000 and 40,000.
[Losing a node](loss-at-peak.md#on-a-starved-vm) ran there too. Idle cores, overload and surges were not run again.
