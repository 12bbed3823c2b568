# Test time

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
