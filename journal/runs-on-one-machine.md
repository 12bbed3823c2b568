# The runs on one machine

This is the record of our own measurements on one machine, each with its commit. [docs/performance.md](../docs/internals/performance.md) sums up the first two sections, which are the latest.

## What the fixes since `8404ab6a` cost

The machine was a VM with 32 AMD EPYC cores that ran nothing else. The two builds took turns, three times, and each ran its own `tapseal bench --pace 0`, which searches for the highest rate within 25 ms. Nothing was tuned.

| Build | Highest rates | Median | Cores of the audit's own, in those runs |
|---|---|---|---|
| `8404ab6a` | 11,619, 23,018, 19,067 | 19,067 | 5.3, 5.9, 5.9 |
| `ccd724dc` | 17,732, 16,647, 23,018 | 17,732 | 6.4, 5.6, 6.7 |

The median is 7% lower, which is well within the spread, so **these runs neither show a cost in rate nor rule one out.** One slow trial steers a whole search: the host stole two to four cores early in the first.
Each build reached 23,018 once. There the audit took 6.7 cores where it had taken 5.9. In every run it kept up, and every verdict was a match.

Neither build reached the 24,000 of the next section, which was one trial of 10 s at a fixed rate.

## Over HTTPS, against `ef129ae`

The machine was a VM with 32 AMD EPYC cores and one ext4 disk, which also ran the generator. There were 8 links, four replicas, and 200 samples every 10 s. Each row had new clusters:

    tapseal bench --duration 10s --rate 20000
    tapseal bench --duration 10s --rate 3000 --pace 50 --interrupt

We had time only for trials of 10 s, which hold one draw, and for a few fixed rates in place of searches. Every run is here. In every run of `tapseal bench` the audit kept up, and every verdict was a match.
Times are in ms. Three of them together are the p99 of the first token, of the longest gap and of the whole answer. The floor is the audited trial's p50 and p99.
Stolen cores are the audited trial's and then the bare one's, and are bold if over 2. No request was refused or failed unless the row says so.

### In turn

The newer `tapseal bench` drove both builds, with `--binary`. Each build sent its own load, at 20,000/s and 3,000/s through a `--generator` script that set `GOMAXPROCS=14`, since `ef129ae` would give its generator too few threads.
At 27,000/s only `ef129ae` had that script, and the newer generator took its default of 18.

| Load | Build | Median | Audited | Bare | Added | Cores: audited, bare, own | Floor | Stolen |
|---|---|---|---|---|---|---|---|---|
| 20,000/s | `ef129ae`: 26,135 refused, 8,365 failed | 2,286 | 5,497, 345, 5,730 | 4.0, 2.6, 5.2 | 5,493, 342, 5,725 | 16.5, 10.2, 6.3 | 4.2, 29.5 | **7.79**, 1.58 |
| | `f074358` | 13.9 | 26.1, 11.0, 27.4 | 3.6, 2.5, 4.8 | 22.5, 8.5, 22.6 | 16.1, 10.0, 6.0 | 1.3, 5.7 | 0.95, 0.07 |
| | `ef129ae` | 13.3 | 29.4, 11.1, 31.9 | 3.2, 2.2, 4.3 | 26.2, 8.9, 27.6 | 18.6, 9.3, 9.2 | 1.2, 2.7 | 0.07, 0.03 |
| | `f074358` | 13.1 | 29.1, 11.1, 30.7 | 3.2, 2.3, 4.4 | 25.9, 8.8, 26.2 | 15.7, 10.1, 5.6 | 1.1, 3.9 | 0.47, 0.30 |
| | `ef129ae` | 18.8 | 65.9, 23.4, 81.7 | 3.3, 2.4, 4.6 | 62.5, 21.0, 77.1 | 19.1, 9.9, 9.2 | 1.7, 4.8 | **2.39**, 0.35 |
| | `f074358` | 12.9 | 23.6, 10.9, 24.9 | 3.3, 2.3, 4.5 | 20.4, 8.6, 20.4 | 15.6, 9.9, 5.6 | 1.1, 3.8 | 0.26, 0.19 |
| 27,000/s | `7773a8a` | 16.1 | 69.8, 22.7, 80.4 | 6.2, 3.6, 7.6 | 63.6, 19.1, 72.8 | 19.9, 13.7, 6.2 | 1.3, 4.5 | 0.07, 1.43 |
| | `ef129ae`: 46,039 refused | 41.5 | 1,013, 102, 1,076 | 4.3, 2.9, 5.5 | 1,009, 99, 1,071 | 20.5, 13.3, 7.2 | 2.0, 7.2 | 1.82, 0.51 |
| 3,000/s, paced | `ef129ae` | 44.8 | 208, 159, 271 | 8.7, 56.1, 9.9 | 199, 103, 261 | 17.8, 10.0, 7.8 | 1.4, 6.4 | 0.64, 0.25 |
| | `f074358` | 24.3 | 104, 163, 123 | 33.5, 72.4, 58.3 | 70, 90, 64 | 15.8, 10.0, 5.8 | 1.3, 4.5 | 0.14, **4.44** |
| | `ef129ae` | 43.2 | 188, 187, 264 | 8.1, 34.0, 8.9 | 180, 153, 255 | 17.6, 9.9, 7.6 | 1.3, 3.9 | 0.49, 0.13 |
| | `f074358` | 29.8 | 101, 130, 133 | 8.7, 62.2, 23.9 | 92, 68, 109 | 15.7, 9.7, 6.0 | 1.3, 6.9 | 0.40, 0.72 |
| | `ef129ae` | 44.0 | 242, 143, 330 | 8.7, 48.3, 9.1 | 233, 94, 320 | 17.7, 10.1, 7.6 | 1.3, 8.1 | 0.21, 0.08 |
| | `f074358` | 21.5 | 55.9, 97.5, 69.5 | 7.3, 53.5, 7.8 | 49, 44, 62 | 15.6, 9.8, 5.8 | 1.2, 3.9 | 0.07, 0.68 |

**The audit's own CPU fell**, from 9.2 cores to 5.6 flat out, and from 7.6 to 5.8 paced. The bare server's did not fall, and flat out it may have risen: the audited cluster as a whole saved about 3 cores.

**Paced, the p99 to the first token fell by half or more.** But the newer generator took 10.0 cores where the older took 8.5, and the newer bare server's gaps were longer, which flatters the added gap. So does the stolen time in its first bare trial.

**Flat out, a gain in latency is not shown.** The host spoiled two of the older build's three runs. Its quiet run added 27.6 ms, against 20 to 26, at the same median. At 27,000/s it again had the busier host. We did not look for its highest rate.

### Other loads

"Noise" is `--noise 0.1`, "unruly" is `--load=--prompt-scale=2 --load=--unruly=0.1`, and HTTP/2 is `--load=--http2`.

| Load | Build | Median | Audited | Bare | Added | Cores: audited, bare, own | Floor | Stolen |
|---|---|---|---|---|---|---|---|---|
| 20,000/s | `df9853e` | 12.6 | 21.2, 10.6, 22.5 | 3.4, 2.2, 4.6 | 17.9, 8.4, 17.8 | 15.4, 10.0, 5.3 | 1.0, 2.6 | 0.07, 0.18 |
| 24,000/s | `f074358` | 13.2 | 23.6, 10.7, 25.1 | 3.4, 2.4, 4.5 | 20.2, 8.3, 20.6 | 17.3, 11.4, 5.9 | 1.3, 3.5 | 0.07, 0.09 |
| 30,000/s | `df9853e`: 37,655 refused | 458 | 4,289, 143, 4,305 | 26.9, 11.5, 33.5 | 4,262, 131, 4,271 | 20.4, 14.1, 6.3 | 1.6, 7.1 | 1.23, **5.87** |
| 40,000/s | `df9853e`: 72,424 refused | 1,972 | 5,075, 216, 5,100 | 10.9, 6.0, 14.3 | 5,064, 210, 5,085 | 20.5, 17.0, 3.5 | 1.7, 8.3 | 0.99, 0.10 |
| 2,250/s, paced | `f074358` | 13.9 | 23.5, 65.3, 24.8 | 5.7, 57.9, 7.8 | 17.8, 7.4, 17.0 | 12.9, 6.7, 6.2 | 1.3, 4.0 | 0.04, 0.01 |
| 2,600/s, paced | `df9853e` | 15.6 | 32.2, 83.9, 38.5 | 7.7, 65.4, 7.7 | 24.5, 18.5, 30.9 | 14.6, 8.7, 5.9 | 1.1, 5.4 | 0.04, 0.70 |
| 20,000/s, noise | `df9853e` | 17.0 | 75.8, 22.1, 88.7 | 6.6, 4.6, 8.0 | 69.3, 17.5, 80.7 | 16.0, 9.5, 6.5 | 1.4, 7.4 | 0.73, 0.07 |
| | `df9853e` | 15.1 | 32.9, 13.7, 35.5 | 7.4, 5.1, 9.1 | 25.5, 8.6, 26.4 | 15.7, 10.3, 5.4 | 1.2, 6.3 | 0.07, **2.35** |
| | `df9853e` | 20.0 | 93.2, 23.1, 103 | 7.2, 4.9, 8.7 | 86.0, 18.2, 94.2 | 16.1, 10.4, 5.7 | 1.9, 9.8 | **2.01**, 1.54 |
| 14,000/s, unruly | `7773a8a` | 12.9 | 22.2, 10.5, 23.4 | 3.4, 2.1, 4.5 | 18.8, 8.4, 18.9 | 14.9, 8.7, 6.2 | 1.4, 4.3 | 0.06, 0.11 |
| 18,000/s, unruly | `df9853e` | 14.6 | 43.2, 13.6, 48.3 | 3.6, 2.2, 4.6 | 39.6, 11.5, 43.7 | 18.0, 9.9, 8.2 | 1.1, 4.2 | 0.17, 0.02 |
| 18,000/s, HTTP/2 | `7773a8a` | 13.1 | 21.4, 10.6, 22.7 | 3.9, 2.3, 5.1 | 17.5, 8.3, 17.7 | 15.2, 9.4, 5.8 | 1.1, 3.4 | 0.09, 0.37 |
| 30,000/s, HTTP/2 | `df9853e` | 24.9 | 219, 42.8, 239 | 5.2, 2.7, 6.3 | 214, 40.1, 232 | 20.3, 13.3, 7.0 | 1.6, 5.0 | 0.66, 0.09 |
| 2,625/s, paced, HTTP/2 | `df9853e` | 13.8 | 21.7, 40.7, 21.5 | 4.6, 24.8, 4.4 | 17.1, 15.9, 17.1 | 9.5, 4.6, 5.0 | 1.1, 2.3 | 0.01, 0.03 |
| 3,500/s, paced, HTTP/2 | `7773a8a` | 16.1 | 26.0, 43.3, 26.3 | 5.2, 29.0, 5.1 | 20.8, 14.3, 21.2 | 12.8, 6.1, 6.7 | 1.3, 4.3 | 1.24, 0.67 |

- **Past its limit, the cluster answers seconds late** as well as refusing.
- **With noise**, only the run from which the hypervisor took nothing more stayed within twice the quiet p99.
- **Paced over HTTP/1.1, the bare server's own gaps are long**, about 60 ms where the pace accounts for 20. So a small added gap does not mean a smooth stream.
- **Paced, HTTP/2 is far cheaper**, for the generator and the bare server too, because its streams share connections. Clients that each had their own connection would not gain that.

### Openings, pruning and repair

`TRIAL=10 lab/bench/upkeep.sh ./tapseal 20000`, and the same with `2000 50`. It has no floor and no bare server, and does not wait for verdicts. Compare repair and pruning with calm, and openings with pruning.
Each cell has the three p99s, and then the stolen cores. No request was lost, and the wiped vault refilled to 99% or more.

| Load | Build | Calm | Repair | Pruning | Openings |
|---|---|---|---|---|---|
| 2,000/s, paced | `7773a8a` | 23.3, 70.0, 23.7 (0.1) | 22.8, 64.7, 23.0 (0) | 22.9, 72.2, 23.9 (0) | 24.8, 68.1, 23.3 (0) |
| 20,000/s | `7773a8a` | 48.1, 13.0, 53.7 (1.4) | 47.6, 14.6, 51.6 (**3.4**) | 29.2, 11.3, 30.9 (0.9) | 26.0, 10.9, 27.1 (0.3) |
| 20,000/s | `ff64f91` | 22.6, 11.0, 23.8 (0.1) | 21.8, 10.5, 23.1 (0.1) | 19.8, 10.3, 21.0 (0) | 22.6, 10.7, 23.8 (0.1) |

In the first run at 20,000/s, stolen time made the calm trial the slowest, so that run shows nothing, and we repeated it. The other two runs' differences are no larger than those between two trials of one load.

### A surge

`unshare -rn lab/bench/slowest.sh ./tapseal surge` sends 20,000 requests a second, and then ten even shares to the first link. It has no floor, and its trials last 2 or 3 s. The figures are the p50 and p99 of whole answers.

| Build | `MAX_RATE` | The others, calm | The others, in the surge | The surging link's answers | Its refusals | A gateway paused for 0.2 s | 50,000/s offered, with a timeout of 2 s | Stolen, over the script |
|---|---|---|---|---|---|---|---|---|
| `df9853e` | 8,000 | 14, 22 | 16, 78 | 17, 106 | 1, 19 | 17, 276 | 29,507/s in 2,107, 2,718; none refused, 41,562 failed | 0.17 |
| `df9853e` | none | 14, 25 | 98, 285 | 1,114, 1,386 | 614, 1,062 | 18, 438 | 29,889/s in 2,206, 2,945; 1,012 refused, 48,596 failed | 0.14 |
| `7773a8a` | 8,000 | 14, 28 | 27, 189 | 37, 489 | 3, 359 | 17, 296 | 18,506/s in 2,263, 3,512; none refused, 70,787 failed | 0.77 |
| `ff64f91` | 8,000 | 15, 37 | 118, 489 | 1,715, 2,617 | 1,460, 1,956 | 56, 382 | 22,367/s in 2,179, 2,879; none refused, 62,006 failed | 0.27 |

The other links lost no request in any surge. But **a limit on the rate does not reliably isolate one**: the last run was worse than the run with no limit, on a fairly quiet host, and we do not know why.
With 50,000/s offered, the excess timed out, and hardly any of it was refused.

## Earlier runs, in cleartext

**All the runs from here on are over cleartext HTTP**, and the model is unpaced unless a pace is given.

The target is 40,000 audited requests a second on one 32-core machine, with at most 25 ms added at p99. That is [the reference load](load.md) of [a whole fleet](main-job.md).
**It is missed.** Three searches at `9647810` found that 25 ms holds up to **23,000 a second** at the median, and from 22,300 to 23,900. Overloaded, the machine completes about 35,000.
Losing a node, a flooded link and unruly clients cost little or nothing. [speed.md](speed.md), [pipes.md](pipes.md) and [tail.md](tail.md) have each bottleneck in turn.

    go run ./cmd/tapseal bench                          # the highest rate, in two minutes
    cd experiments && go run ./table -duration 9s       # the table and plots, in twenty; needs nginx

Figures are from commit `9ef9749` unless they name another.

### The machine

A VM with 32 virtual AMD EPYC cores at 2.45 GHz, 128 GB, Linux 6.18, and one virtual disk with ext4. 16 GB were touched
beforehand, since a VM's first use of a page is slow. Its host had other tenants. It ran everything: the load generator, 4 taps, 4 gateways, 9 vaults,
3 replicas, the office, and 3 checkers with their replayers. Syncs are real, nodes use mutual TLS, and an epoch is 5 s with 200 samples.
The load is open-loop and bursty, and every answer is checked. The peers are nginx 1.22.1 and Tessera v1.0.4.

### The targets

The first three rows are [the three searches](#the-latest-searches) at `9647810`. The others were not measured again. Each is one run of `table -rate 20762`, and that rate is their "peak".

| | Target | Measured | Met |
|---|---|---|---|
| Audited requests/s, unpaced, 99.99% answered | 40,000 | 23,000 (22,283 to 23,893); all answered, and every verdict a match | **no** |
| The same, over the highest bare rate | 0.7 | 0.43 (0.38 to 0.44), of 54,065 to 58,454 | **no** |
| Added at p99 to first token, gap and total, at those rates | 25 ms | at most 23.8, 5.9, 24.7 ms | at those rates |
| The same at half the peak | 10 ms | 14.3, 4.7, 13.7 ms in a trial of 4.5 s; on a busier host, in 9 s, 22.3, 5.0, 22.2 | **no** |
| The same at 20 tokens/s and 0.7 of the highest bare rate | 25 ms | overloaded at 3,194/s (`943db7a`); 58, 34, 51 ms at 1,517/s | **no** |
| A replica killed; paused | none fails; the worst second's p99 rises at most 100 ms | none of 184,380 failed; 28 and 38 ms, from 35 | yes |
| A vault killed; paused | the same | none failed; 46 and 34 ms, from 35 | yes |
| The busiest gateway killed | 99.9% on the other links; 250 ms | 100%; 33 ms. Its own link lost 372 of 74,702 | yes |
| The busiest tap killed | the same | 100%; 33 ms | yes |
| One link at 25 times its share, at a quarter of the peak | the others do not notice; prompt refusals; bounded memory | their p99 +3.0 ms; 217,516 refused at a p99 of 6 ms; the tap took 116 MB | with `--max-rate` |
| A third of clients slow, cancelling or hostile | the same | the others' p99 +1.8 ms; refusals 8 ms; 363 MB | yes |
| One prompt in 100 of 100,000 tokens, at half | the others keep their latency | their p99 +0.2 ms; the long ones took 32 ms | yes |
| Twice the peak offered | within 10% of the peak | 35,621/s completed, at a p99 of 903 ms; the rest refused, and none failed | yes |
| A tap's CPU for an unstreamed request | twice nginx's | 2.17 times: 137 µs against 63 | **no** |
| A tap's memory for an open stream | 32 KB | 13.9 KB, with 14,674 streams (`943db7a`) | yes |
| The commit path alone | 25 times Tessera, at a lower p99 | 25.5 times, as offered: 2,573,445 records/s at 54 ms, against 100,985 at 1,188 ms (`943db7a`) | yes |
| Seal due to root published | 1 s | 19 ms | yes |
| Then to 3,000 verdicts | 10 s | 5.5 s; requests' p99 was 91 ms meanwhile | yes |

`943db7a` has the same product code as `9ef9749`.

- **Paced**, the bare server sustained 4,563 a second. At 0.7 of that, about 34,000 streams were open, 14,000 of them on one link. Every request was answered, but 3.9 s was added at p99,
  on a host that withheld a core. The other figure is from a quiet host, at the rate that `8ea43b4` was tried at, when a disturbed run added about 170, 60 and 155 ms.
  At `2e079d1`, with the whole cluster on 8 cores of a busy Xeon VM, 722/s gave 492, 403 and 922 ms against a bare 31, 97 and 27. [paced-streams.md](paced-streams.md) says what a paced stream costs.
- **A flooded link** needs a limit on its tap, here 8,512 a second. Without one, in a run before `8ea43b4` at 4,500/s, it took the processors that all links share:
  the others' p99 rose 51 ms, and refusals took 433 ms.
- **Under overload** requests queue for most of a second before any is refused. A shorter queue [would cost requests in a pause](tail.md#overload-measured-not-mended).

The plots' trials were on a quiet host. Those against load last 4.5 s, and a search's last trial 9 s, so they look a little better than the searches do.

![Latency against load](latency-load.svg)

![Latency through a failure](latency-failure.svg)

### The latest searches

`tapseal bench` on `c4df02b`, which has the product code of `9ef9749`, and on `9647810`, in turn, three times. The latter was searched no other time, and every search ran to its end.
Beside each rate is how many cores the host withheld on average.

| Highest rate within 25 ms | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|
| `c4df02b` | 18,556 (0.44) | 16,133 (0.61) | 22,246 (0.03) | 18,556 |
| `9647810` | 23,000 (0.03) | 23,893 (0.12) | 22,283 (0.03) | **23,000** |

**That is not a gain of a quarter.** The host disturbed two of the older commit's runs far more than any of the newer's. Against its one quiet run, or the median of 22,100 from its six searches below, the gain is 3 or 4%,
which is less than a search can resolve. At a fixed 24,000 a second, a trial build of [the changes between them](tail.md) took the p99 from 39, 45 and 35 ms to 25, 31 and 31.
Above 26,000 it climbs steeply: short trials at 29,400 had a p99 of 93 to 354 ms.

Full trials that failed added 29 ms at 25,248 and 25.5 at 24,000 on `9647810`, and 33 at 20,182 on `c4df02b`. The newer `bench` is the stricter, since it also waits for the verdicts that cover its last trial.

### Against v0.1.0

`tapseal bench` on [the baseline](baseline.md) and on `9ef9749`, in turn, three times. Then the same with `8869897`, from before [pipes](pipes.md).
Every search ran to its end. Beside each rate is how many cores the host withheld on average.

| Highest rate within 25 ms | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|
| `v0.1.0` | 752 (0.09) | 504 (0.41) | 753 (0.24) | 752 |
| `9ef9749` | 23,000 (0.02) | 16,133 (0.75) | 20,251 (0.14) | **20,251** |
| `8869897` | 9,770 (0.17) | 17,484 (0.02) | 18,556 (0.01) | 17,484 |
| `9ef9749` | 22,033 (0.10) | 24,737 (0.02) | 22,246 (0.06) | **22,246** |

That is 27 times the baseline, but it is not 27 times the work. `v0.1.0` passed short trials at 6,000 a second, and failed the full ones, which always hold a draw. It could answer 24,000 a second, two seconds late.
Each commit was driven by its own generator, and the old one [was dearer](load.md). At a fixed 20,000 a second, three runs in turn gave `v0.1.0` 1,022 to 1,542 ms added and 1,280 µs of CPU a request,
and `eb2b742` 28 to 32 ms and 900 µs.

We repeated that with `9647810`, as `tapseal bench --rate 20000`, and met a very busy host. **Neither version sustained the rate.** The host withheld 7 to 10 cores from the baseline's runs, and 2.5 to 4.2 from the others.

| In turn | Added at p99, ms | Answered | CPU a request, µs |
|---|---|---|---|
| `v0.1.0` | 5,314, 4,403, 5,652 | 100%, 91.0%, 96.3% | 1,040, 1,081, 1,029 |
| `9647810` | 242, 1,586, 207 | 99.7%, 94.8%, 100% | 943, 957, 927 |

### Worse runs

The host's other tenants matter more than most of our changes did. The table's own trial at its peak of 20,762 a second, with a third of a core withheld, **added 40 ms** and so failed. Two minutes later
the same rate added 17. In the searches at `9ef9749`, full trials that failed added 27 ms at 22,982, 30 at 22,008 and 41 at 25,248. While tuning, with two to six cores withheld, 25,000 a second had a p99 of 140 to 900 ms.
Since the curve runs close to the limit for so long, a few ms of noise move the highest rate by a third. The 10,347 a second that we once reported, from one search at `8ea43b4`, was such a run: see `8869897` above.

### Where the CPU goes

| µs a request | at 16,100/s, on a busy host | at 24,700/s | at 23,900/s, `9647810` | |
|---|---|---|---|---|
| gateways | 535 | 467 | 470 | about three fifths is the model, which the bare server runs too, and over a quarter is zstd |
| taps | 167 | 137 | 138 | system calls, JSON, SHA-256, TLS; no one peak |
| vaults | 151 | 102 | 103 | follows frames and samples, not requests |
| replicas | 97 | 63 | 57 | the same; mostly signatures and syncs |
| load generator | 109 | 102 | 100 | |
| checkers, replayers, office | 14 | 8 | 6 | |
| **All** | **1,073** | **879** | **875** | the bare server with its generator: 571, 505 and 507 |

40,000 a second leave 800 µs each if they come evenly. They come in bursts of 1.7 times the mean, and those make the p99, with the reveals that share the disk.
Below saturation a median answer takes 9 to 12 ms, against 1 on the bare server. Most of that is in four nearly equal parts: the wait for a round, compressing the frame, seven vaults' syncs, and two replicas'.

### On separate machines

[The runs on many machines](runs-on-many-machines.md) include an hour at the Accord's full load, three times that load, 400,000 open streams, power loss and three sites, with a sizing guide and the audit's share of the fleet.

| Run | Commit | Machines, cores | Added at p99, of 25 ms | For each 1,000 requests a second |
|---|---|---|---|---|
| 40,000 a second for an hour, through four faults | `9ef9749` | 50, 214 | **26.4 ms** | 1.3 cores; 12 GB an hour in the vaults, 0.39 on each replica |
| The same, on busier hosts | `c40b0ff` | 75, 304 | **58 ms** | 2.0 cores |
| 120,000 a second for five minutes, on quiet hosts | `7e3495b` | 97, 704 | 13 ms | 0.75 cores |
| 406,000 paced streams for five minutes, on the same | `7e3495b` | 97, 704 | **34 ms** to first token | 4.0 cores |
| 414,000 for 20 s, on busy hosts | `0ec58d5` | 83, 600 | **86 ms** to first token, **49** to gaps | 4.8 cores |

### What the fixes for lost data and the honest standing cost

Recorded placements, second copies of long answers, joint openings, watches and probe reports all add work. So the version before them, `81159ce`, was timed alternately with
the version after, on an otherwise idle VM with 32 AMD EPYC cores. Both runs are cleartext and unpaced, and the figures are total latency, not added latency.

**Serving did not change by more than the noise.** The later version is `115b128`. Every request was answered, and every verdict was a match.

```sh
tapseal up --dir D --taps 8
tapseal load --dir D --rate 20000 --warmup 8s --duration 25s
```

| Three runs each | Before | After |
|---|---|---|
| First token, p99, ms | 20.8, 40.8, 23.4 | 20.8, 21.6, 23.4 |
| Longest gap, p99, ms | 6.9, 8.8, 7.1 | 6.7, 7.2, 7.6 |
| CPU of the whole machine, s | 778, 806, 796 | 784, 789, 811 |

A first round, on the VM's untouched memory, gave 202 ms before and 41 ms after. It was a warm-up, and is left out.

**Reveals became cheaper on a saturated machine.** On a machine with a load average of several hundred, one run had shown the vaults spending 13 ms of CPU for each reveal, against 5.6 ms before.
We suspected that slow vaults take each other for dead and repeat each other's work. On 12 cores that the cluster kept fully busy, that did not happen. The later version is `18ad02e`.
The figure under extreme starvation is still unexplained.

```sh
taskset -c 0-11 tapseal up --dir D --taps 4 --epoch 2s --samples 3000
tapseal load --dir D --rate 3000 --duration 20s
```

| Three runs each | Before | After |
|---|---|---|
| All the vaults' CPU, divided by their reveals, ms | 5.9, 4.9, 4.8 | 3.5, 3.4, 3.6 |
| Reveals in the 20 s | 14,884, 19,822, 18,077 | 21,049, 20,907, 20,864 |
| The office's CPU, now that it verifies every vote, s | under 1 | 5, 5, 8 |

## Every target, after the work on threads and rounds

Where a cell has several figures for one load, each is a run.

| What | Target | Measured | Met? |
|---|---|---|---|
| **One machine of 32 AMD EPYC cores, with 8 links and the load generator** | | | |
| Highest rate within 25 ms, flat out | 40,000/s | About 24,000/s, which added 21 ms. 27,000/s added 73. At 30,000/s it refuses requests, and answers seconds late | **no** |
| Added at 20,000/s | 25 ms | 23, 26, 20 and 18 ms | in 3 runs of 4 |
| Highest rate, with prompts twice as long and a tenth of clients unruly | 30,000/s | About 14,000/s, which added 19 ms. 18,000/s added 44 | **no** |
| Highest rate, paced | 3,500/s | About 2,250/s, which added 18 ms. 2,600/s added 31, and 3,000/s added 90, 109 and 62 | **no** |
| Own cores at 20,000/s | 4 | 6.0, 5.6, 5.6 and 5.3 | **no** |
| Own cores at 3,000/s, paced | 5 | 5.8, 6.0 and 5.8 | **no** |
| p99 at 20,000/s, with a tenth of each core's time taken away | Twice the quiet 26 ms, and no refusal | 89, 36 and 103 ms. None was refused | **no**: in 1 run of 3 |
| Added with HTTP/2, at 30,000/s | 25 ms | 232 ms. At 18,000/s, 18 ms | **no** |
| Added with HTTP/2, at 2,625/s, paced | 25 ms | 17 ms. At 3,500/s, 21 ms | yes |
| Added by openings, pruning and repair, at 2,000/s, paced | 5 ms each | 1.9, 2.2 and 0 ms | yes |
| The same at 20,000/s | 5 ms each | 2.8, 0 and 0 ms. In another run, stolen time hid the differences | yes |
| What a surge on one link costs the others, at 20,000/s, with `--max-rate` | No request, and 5 ms | No request, and 56, 161 and 452 ms. With no `--max-rate`, no request and 260 ms | **no** |
| That link's refusals, at p99 | 50 ms | 19, 359 and 1,956 ms. With no `--max-rate`, 1,062 | **no**: in 1 run of 3 |
| **Separate machines, with 64 links; latency is to the first token** | | | |
| Added at the median, at 40,000/s flat out | 3 [floors](measuring.md) | 15 ms, the median of six runs. That is 4.2 floors, or 3.5 of the bare server's trial | **no** |
| Added at 9,000/s, paced | 25 ms | 86, 55, 65 and 88 ms | **no** |
| Added at 40,000/s, paced † | 25 ms | 109 and 84 ms | **no** |
| The most that 622 cores carry with no refusal, within twice the p99 of 40,000/s † | 400,000/s | 320,000/s | **no** |

The trials on one machine lasted 10 s each, and the highest rates come from a few fixed rates. The separate machines were 51, with 318 cores, and ran `7b94202`.
In the rows marked † they were 89, and ran `294964a`, whose rounds last 4 ms where this version's would last 8.
All the machines were virtual, and the time that other tenants took from them often changed the p99 more than our code did.
The journal has every run, with its commit and its stolen time: those [on one machine](runs-on-one-machine.md), and those [on many](runs-on-many-machines.md).

## After certificates, model updates and the smaller tap

None of those changes aimed at speed, so this asks only what they cost. Two builds ran in turn on a VM with 32 AMD EPYC cores, with
`tapseal bench --pace 0,50 --rate 20000,2250 --duration 10s --interrupt -- --https`. Stolen time spoiled several bare trials, so these are the audited cluster's own figures. No request was refused, and every verdict matched.

| | Build | p50, ms | p99 to the first token | Cores stolen | Cores used |
|---|---|---|---|---|---|
| 20,000/s | `a56e1b80` | 14.7, 12.7, 12.6 | 109, 21, 23 | 0.81, 0.03, 0.02 | 17.1, 15.1, 15.1 |
| | `07c12c80` | 12.8, 13.5, 13.1 | 23, 56, 31 | 0.07, 0.73, 0.30 | 15.8, 16.1, 16.0 |
| 2,250/s, paced | `a56e1b80` | 14.1, 14.9, 16.4 | 24, 31, 47 | 0.05, 0.36, 0.61 | 13.4, 14.0, 14.2 |
| | `07c12c80` | 14.3, 14.7, 14.6 | 27, 29, 28 | 0.07, 0.15, 0.11 | 13.7, 14.1, 14.1 |

The p99 follows the stolen time, and does not tell the builds apart. Flat out, the new one uses about 5% more processor time. So does its bare server, which points to the stand-in or the HTTP server. We have not traced it.
