# Measuring every target of speed with one command

The next changes rebuild the tap's path, and must be judged against `bab205ae`. `tapseal bench` could not do that. The accounts of cost and of delay at `bab205ae` were made with
throwaway programs, and the figures on this page are theirs. This entry's tools were tried only at small rates on a crowded machine, so it has no new figure.

## What was wrong

| Fault | Effect | Now |
|---|---|---|
| It drew 200 samples in 10 s, 24 times what a deployment draws | About one core of the audit's cost was the benchmark's own choice | 3,000 an hour, rounded up to whole samples, for any length of epoch |
| It gave one cost for the whole cluster | A gain in the tap could hide behind a loss in the vaults | µs for a request and for a token, by role |
| A proxy needed a run of its own, with its own bare trial | Nobody ran it, so no cost had a yardstick | nginx and HAProxy get the same requests in each run, and are compared with the same bare trial |
| Each build sent its own load | A cheaper generator looked like a cheaper audit | One generator for all. `--own-generator` is for builds that it cannot read |
| Every run had the same seed | Three runs were one input three times | A seed for each run, shared by the builds |
| Stolen time was printed, for the whole machine | A reader had to notice it | It counts the cores in use. Over half a core, in either trial, marks the run |
| Delay across a network needed 121 machines | It was measured once | `--distance` |

We considered repeating a starved trial. A benchmark that repeats until it likes the host also drops runs in which the audit's own load provoked the theft, so it marks them and keeps them.

nginx used to get a worker for each core. It now gets one for each link, as in the account that gave it 129 µs a request. More workers each wake for fewer requests, which would flatter the audit.

Storage was measured as the growth of the vaults' files. A design that writes over old files would seem to store nothing. So the summary also has the gateways' count of shards, and the bytes sent to the disks.

## One link of a fleet

[lab/bench/distance](../lab/bench/distance/distance.go) has the model. Its delays and stalls were fitted to [the runs on 121 machines](last-runs.md), with a prototype:

| ms | 121 machines | The prototype |
|---|---|---|
| Added to the first token: median; p99 | 18 to 20; 31 to 34 | 18; 26 |
| Retain; commit | 6.8 to 8.4; 6.7 to 7.5 | 6.5; 6.8 |
| The same for agents: median; p99 | 29; 43 | 24; 37 |

So it is faithful at the median, and kind at p99. On six cores its stages took half as long again, which is why a run on fewer than ten says `too_few_cores=yes`.
Spinning on idle cores cut the stolen time from about one core to under 0.1.

It differs from the prototype in four ways. The second gateway shares the link's cores and has stalls of its own, since it takes over when the first is sick. The end of a stall no longer wakes
a frozen node. Open streams are awaited, so every receipt is checked, and the whole answer's p99 includes the long ones. And the run ends with the audit's verdicts.

| How to delay messages | Verdict |
|---|---|
| Proxies in the benchmark's process, timed by `timerfd` | Chosen: they need no privilege, and can add a sync's time to replies alone. Go's timers are too coarse for 0.7 ms |
| `tc netem` in network namespaces | Not built. It would show TCP's losses, but needs root and a kernel module |

| How to slow a tap's syncs | Verdict |
|---|---|
| A FUSE file system under its folder | Chosen. It also slows writes under `O_DSYNC`, which a faster tap is likely to use. It costs a library, and a little on each write of that one measurement |
| A seccomp filter, or `strace -e inject` | It sees only `fsync` and `fdatasync`. A tap that used `O_DSYNC` would pass with no fault at all |
| A flag of the tap | Older builds lack it, and the sealed box should not link it |

The stand-in reads a long prompt in almost no time, so it shows a write that a real engine hides. `--read-time` makes it wait, and is off by default. Nothing else in the stand-in or the generator changed.
A paced stand-in does not catch up after a stall, so stalls lengthen every open answer. The bare server gets the same stalls from the same seed, and so the difference is still the audit's.
