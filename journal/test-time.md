# Test time

**Replaced by [fake-clock](fake-clock.md).**

`go test ./...` took nine minutes on two cores. We wanted under five, without changing any fault test's limits, timing, load or seed.

We guessed that clusters mostly slept, and that running several at once would be enough. But the suite used 536 s of processor time, so two cores
could not have done it in under four and a half minutes. A cluster costs over a second to start and half a core while idle, since probes give it samples to
judge in every epoch of a second. The binary was already built only once. And on two cores the go command runs two packages at a time, so a
package that sleeps holds half of the machine.

Three things changed. Three clusters run at once instead of one. The packages whose tests mostly wait run four at once instead of two. And nine variants, whose
promises other tests protect, run only with `TAPSEAL_VARIANTS=1`, which CI sets. Other work added tests meanwhile.

| `taskset -c A,B go test -count=1 ./...`, warm build cache, 32-core Xeon VM at 2.3 GHz | Wall | Processor |
|---|---|---|
| Before (8869897), on two quiet cores | 9:00 | 536 s |
| After, on two quiet cores | 5:14 | 504 s |
| After, on a machine with a load of 130 to 200 | 6:47 | 656 s |

So we missed five minutes by a little. The short soak takes 90 to 100 s of it, and stays because it is the one ordinary check from outside.

**What failed.** Letting the vaults' heaviest tests overlap the others starved three of them under the race detector, so they run apart again. And the first
run with three clusters, on a starved machine, [missed honest reveals](reveal-fact.md). That was the vault's fault, and not the test's.

**A trap.** If the shell that started the tests in the background exits while a test has a node paused, the kernel sends that node SIGHUP, and the soak reports a crash.
Use `setsid`, or keep the shell.

## Again, with twice the tests

The ordinary tests grew to seventeen minutes on two cores, and `.ci/run` to over an hour on 32: 17 minutes for `race`, 13 for the simulations, 34 for `clusters` (with a failure in it) and 13 for `timed`.
We timed every test with `go test -json`, and added up its nodes' processor time, on otherwise idle AMD EPYC VMs of two and eight cores. Such VMs differ in speed, and each figure is from one run.

### Two cores

| `go test -count=1 ./...`, with no JavaScript clients, browser or real engine | Wall | Processor |
|---|---|---|
| Before (f1f7b48), empty build cache | stopped after 23 min, with two tests failed and the soak still running | |
| After, empty build cache | 16:20 | 1,751 s |
| After, warm build cache | 10:37 | 1,054 s |

We wanted a few minutes, and **missed by far**. The cores are busy nearly all the time, so only doing less would help. An empty cache costs 700 s of processor time,
partly because the soak builds the product again on a changed standard library.

- **The soak now has a small machine to itself.** Alone it takes 110 s and nearly both cores. Beside three other clusters it had not ended after seven minutes, the load average was 114, and a test of the standing gave up waiting.
- **Two clusters run at once, not three.** Last time we thought that a cluster mostly waits. But a slow cluster has more epochs to audit, and so gets slower still. With three, `test/cheats` used 65 s of processor time, and with two 48 s. `test/checkers` used 66 and 49.
- **Twenty-nine more tests are variants.** Each names what still covers it, and every promise keeps a test on a real cluster. One of them, the rolling restart, had failed on the two starved cores: 496 of 1,871 requests were refused.

### Thirty-two cores

| What | Measured on eight cores | What we did with it |
|---|---|---|
| The long tests of the replica and the vault | 5,800 s of processor time in all, which is three minutes of 32 cores. The rest was chains on one core, such as the year of epochs (377 s) | They run beside `race`. The seeded simulations, which have no real deadlines, run at the lowest priority |
| A cluster under the race detector | Three at once: three tests failed. Two at once: the four heaviest packages passed, at 3.5 cores a cluster | Four at once instead of two, so each has eight cores |
| A soak | About four cores | Four at a time from start to end, the planted bugs among them. Before, the bugs went first, and then five soaks at once |
| `test/cheats` | 5,600 s, and its hundred thousand challenges do not fit in eight cores | It starts at once. `test/retention` starts late, so that its heavy tests come afterwards. Three packages run at a time instead of two |
| `test/replicas` | Four clusters at once passed, at 1.6 cores each | Six at once instead of four |

Running the long tests beside `race` was a mistake. On a machine that had other work too, four tests whose replicas share one process failed, because
those replicas stalled for seconds. So `race` now runs alone. On 24 cores, `clusters` took 18 minutes. `.ci/run` prints each stage's time.

**What we left.** The long stages run the ordinary tests again. That is CI's only run of them without the race detector, and several grow under `TAPSEAL_LONG`. Half of the
year of epochs is Ed25519 verification by the real rules, so we hid its time instead of cutting it. Nothing runs beside `timed`.

**A test that was wrong.** The search for the marker read the console's first hundred pages, and required a challenge among them. Once, on a starved machine, it found none.
We think that the epochs and findings of so slow a run filled the hundred. It now reads at least as many, and goes on until it reaches a challenge.

## On a fake clock

"Only doing less would help" was wrong: we had never asked why the tests must wait for real time. Most now run [on a fake clock](fake-clock.md), and the slots, the variants and the rest of the scheduling above are gone.
`.ci/run` became a gate, and `.ci/long` has everything else. These are single runs on AMD EPYC VMs.

| | Before | Now | Target |
|---|---|---|---|
| `go test ./...` on two cores, with an empty build cache | 16:20 | 8:42 | 5:00 |
| The same, with the build cache warm | 10:37 | 6:57 | |
| The same on 32 cores, with the engine, clients and a browser | | 1:19 | |
| `.ci/run` on 32 cores | 49 min | 7 min 39 s | 15 min |

**We missed five minutes on two cores.** The cold run takes 970 s of processor time, and the warm one 770, where five minutes allow 600. The short soak is about 100 of those, and the rest is spread thin.
A fake clock removes waiting, but two cores were never waiting: a cluster's own work costs the same, and we added tests. What did help was to put the one heavy dependency of the tests behind a build tag (100 s),
to run the short soak without a second build, and to move the costliest cases to the long tier. That last is a real loss for the gate. It has no floods of a real tap and no limits on memory, and its soak has no faults of clocks or system calls.

The gate's time is that of one package under the race detector, which gives a bubble one thread.

**What moving cost in strictness.** Two separate checks compared 1,156 tests with their originals, and restored nine things. A "slow" checker still cast 86% of its votes, since work takes no time.
A test of disk use could no longer see slow pruning, for the same reason, and went back to real processes. Both passed after their move, which is why a second check is needed.
A third reader found that our rewrite of the test of a large request no longer caught a frame that is confirmed before its request.

**What running it again and again found.** We ran up to four gates at once, at a load average of 200.

- A killed node could be taken for one that had ended by itself, since it died a moment before its context ended. That was the bubble's fault.
- On a kernel whose outgoing ports start at 16384, `tapseal up` chose ports that connections then took. It now asks the kernel.
- In the soak of failing engines, restarts took so long that the checkers rightly withdrew the model, which the test did not expect. Our first correction timed single restarts, and a review showed that it would have failed the same run:
  short outages had run into each other. The test now reads from the replayers' logs for how long they had no engine.

**Ten gates.** `58f615e` then passed ten gates of ten, each on a VM of its own with 8 cores, three of them beside a loop of compilations. They took 1,161 to 1,570 s, with an empty build cache.
After the work on speed, two gates failed on a 32-core VM. One ran beside several soaks, and five tests lost their replicas in the same minute, for a reason that we did not find. The other, with half of the
processor time stolen, found [a real fault](clocks.md#a-timeline-that-shrank).

## Cores of their own

The gate had grown to 13 minutes on 32 cores, and we wanted seven. **We missed that: it took 16 min 46 s at `06e5f50a`,** which also has many more tests. These are single runs on a VM of 32 cores.

We guessed that an idle cluster's polling was much of the cost. A profile of every seventh short test in three packages is flat, and mostly gRPC's own work. Making the nodes poll less is a change to the product, and was not tried.

| Every fourteenth short test of `test/replicas` | Processor seconds |
|---|---|
| On sixteen threads | 78 |
| On two | 46 |
| On one | 37 |
| On one, with `GOGC=1000`; with `GOGC=100` | 37; 41 |
| On one, with no shrinking of stacks and no ML-KEM | 37 |
| Under the race detector | 82 |
| The same, with the cryptography and HTTP/2 not instrumented | 87 |

So threads were the only waste that we found. Each package now has four cores to itself, through `test/cores`, whose locks also keep two runs apart. Under the detector, each test of a cluster is a process of its own, on spare time, and the stages run together.
The 29 dearest of those, in `.ci/dear`, moved to the long tier. The gate still runs them without the detector.

**What is left.** The ordinary tests ended after 9 min 13 s. By the twelfth minute only `internal/replica` and its `rules` still ran, under the detector, on about one core each. They had waited some minutes for cores, and they are not split by test, since they do not use `test/bubble`.
Splitting them is the next step. But the gate uses 263 core-minutes, so no scheduling can bring it under eight minutes. The README's command was not timed again on two cores.

**What failed.** At first the race stage was one `go test`. Packages that waited for cores held all its places, so the clusters began only after 400 s. And the locks do nothing against programs that do not take them: beside those, at a load average of 600, many tests in real time failed.
The kernel may also share time between login sessions before it looks at `nice`, so a low priority gives way only within one.

`.ci/long` is now cut into jobs, which note the commit at which they passed. Their sizes are estimates. Only `golden` and one fuzzer have run in that form, so **it has still not run whole.**

## The long tier, in part

By its jobs' cores and estimated times, it needs about 100 core-hours, or three hours of a quiet machine with 32 cores. We had a crowded one, with a load average of 130 to 570. **So it has still not run whole.**

At `a619136d`, 94 of the 95 `simulated` jobs ended, and five of them failed. About 240 long tests then passed one by one, at several later commits.

| Found | What it was |
|---|---|
| `test/outages` | A fault: an idle gateway never noticed hung vaults |
| `test/restarts` | A fault: a draw waited for minutes while its taps on duty were down |
| Planted bugs in `test/followups`, `internal/replica` and `test/promises` | They no longer applied, or were no longer caught. They are again |
| Five other tests | They expected what later features had changed |
| `simulated/test/explorer` | Several core-hours in one job. It is now cut up |

| No pass yet | Why |
|---|---|
| `internal/engine/soak` on vLLM | The engine did not start within five minutes |
| `TestManyModelsAndAmendmentsCostNoRequest` | It failed on crowded cores. A rerun that we stopped had slowed from 35 s to 86 s for each hundred amendments, which may be a fault |
| The rolling restart behind HAProxy, and the draw that comes days late | They failed on crowded cores, and we stopped their reruns |
| The jobs `engines`, `race`, `fuzz` and `timed`, most seeds of the explorer, most of the amendments' matrix, and the floods and large counts | Not run |

An hour of the soak was begun on four cores, and failed a limit on progress in its first round, probably from overload. It was not run again. Five soaks of a few minutes then passed.

The gate took 13 minutes on 32 cores, of which the README's command took 578 s beside the other stages. A second run, with a warm build cache and nothing else running, took 302 s. That command has not been timed on two cores since it grew, so the README no longer gives a figure for them.

A third run, of the same code, failed two tests that had passed twice. Neither is mended.
`TestTheAuditMovesAndLinksServeOnSlowDisks` had one request refused with 503, after 60 s.
`TestStatusNamesGatewaysWhileTheirIdleWorkerIsDown` still saw a gateway named after its worker was back. Only a finished unit clears that state, so it probably stays on a gateway that gets no more seeds.

## The gate on a slow host

At `fda4d767` the gate took 2,192 s, where the same code had taken 923 s, and ten tests failed. Nothing measured the host meanwhile. Two failures were faults of the product: [taps stopped beside slow replicas](bugs/slow-replicas-stop-the-taps.md), and [a divided chat ended its connection](bugs/divided-chat-ends-its-connection.md). Two were races in tests. The logs suggest that the other six were short of processor time.

The gate's stages had run side by side, so real clusters shared the machine with the race detector and the compiler. Now it compiles first, and the race detector waits for the ordinary tests.

`TestThreeThousandSamplesCatchOneInAThousand` passed at that commit, in 332 s on 32 shared cores: it caught the cheat in 96 epochs of 100.

The soak's hour, at a later commit, failed after 23 minutes and 187 faults. Its scenario `lost-sources` seems to have deleted an answer that was still being padded. The scenario is [changed](eased-tests.md), and the hour has not run again.

## At 0.2.0

`.ci/quick coverage` took 138 s on eight cores with warm caches, in one run, against an aim of 180.
The gate misses its aim of 480 s. On 32 cores with warm caches it took 778, 695 and 609 s. In the quickest run the tests took 344 s, and the race detector 253, with the lint beside it.
The two cannot overlap, since the detector's load fails tests that run in real time. And [a simulated minute is not idle](commit-account.md), so it got only 5% cheaper.

The product has 141,181 lines and 268 named durations, against aims of 135,000 and 250. `bab205ae` had 126,177 and 250.
