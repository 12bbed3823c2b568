# Losing a node at peak

**The question.** If one node is lost at 80% of the highest rate, does the worst second's p99 on the surviving links
rise by at most 100 ms? We took that rate to be 20,000 a second, and ran `0d25210c` on a VM of 32 AMD EPYC cores:

    experiments/scale/loss.py ./tapseal --kill ROLE --warmup 2 --calm 3 --after 4

Each cell has three runs, in order. Times are of whole answers, in ms. No answer was wrong or refused.

| Killed | The worst second's p99, before | After | Failed |
|---|---|---|---|
| A replica | 22, 29, 23 | 19, 21, 20 | 0 |
| A vault | 20, 28, 20 | 19, 21, 22 | 0 |
| The busiest link's gateway, of eight: the other links | 20, 25, 27 | 21, 32, 30 | 0 |
| That link | 24, 32, 27 | 63, 66, 58 | 2, 0, 0 of 40,000 |
| The busiest tap: the other links | 18, 25, 22 | 19, 18, 19 | 0 |

**It is met for a killed process,** whose connections close at once. A host that falls silent must be found by a
timeout, and was not measured. Nor were paced streams. The two failures are unexplained. No trial awaited its verdicts.

## The test that replaced the script

    TAPSEAL_LONG=1 go test -timeout 30m -v ./test/e2e -run AtPeak

It kills, and then freezes, one node of each role. It also wants every answer whole on the surviving links, every
receipt valid and every sample a match. The script is in `0d25210c`.

On four cores of a machine whose load was 200, the calm seconds' p99 was 34 to 332 ms, so these runs prove only the rest.
At 300 a second, 13 of the 14 cases passed, and a killed gateway's rise was 109 ms. At 689 a second it was 29, 52 and 162.
The slow seconds came about an epoch apart, and the calm period was shorter than one. With two epochs on each side,
that case's worst second was 130, 100 and 24 ms better after the loss than before it.

## On a starved VM

At `f682bcf5`, on 32 cores at 20,000 a second, **all 14 cases failed**, since requests on the surviving links went
unanswered. Ten cases answered about 5% or less, and the best 78%. No answer was wrong. The host withheld 17 cores on
average, and [the bare server collapsed too](last-figures.md) just before and after. No case got as far as its p99s or
its verdicts. So this shows nothing about losing a node, and **the test has yet to pass at its full rate.**

## What the work on failures cost

`755e502c` ran in turn with that build, for 4 s with no `--kill`. Cores are all the nodes', with the stand-in.

| Flags | Build | First token, whole p99 | Cores | Stolen |
|---|---|---|---|---|
| None | Old | 2,939, 22, 18 | 17.9, 14.8, 15.8 | 1.5, 0.05, 0.07 |
| | New | 20, 19, 19 | 14.9, 14.8, 15.3 | 0.04, 0.01, 0.06 |
| `--rate 2500 --pace 50 --warmup 9` | Old | 45, 60, 74 | 15.4, 15.9, 16.5 | 0.07, 0.1, 0.27 |
| | New | 131, 106, 72 | 16.1, 16.6, 16.6 | 2.6, 2.2, 0.45 |
| `--rate 1875 --agents 1 --warmup 4` | Old | 42, 46, 49 | 15.7, 15.5, 16.4 | 0.09, 0.03, 0.11 |
| | New | 60, 45, 40 | 16.5, 15.3, 15.7 | 1.1, 0.02, 0.08 |

The unpaced loads show no loss. The paced one is undecided: the new build's two slow runs each lost over two cores.

## The whole test, on a quieter host

One run of `6df8e093`, at 20,000 requests a second on 32 cores, of which the host took 0.84 on average. **Two of fourteen cases missed 100 ms.** Every answer, receipt and verdict was right.
Each cell has the worst calm second's p99, and its rise, in ms.

| | Replica | Vault | Gateway | Office | Checker | Replayer | Tap |
|---|---|---|---|---|---|---|---|
| Killed | 47, −15 | 18, 8 | **757, 1,325** | 18, −3 | 21, 28 | 21, −2 | 22, −4 |
| Frozen | 36, −10 | 18, 12 | 19, 11 | 25, −10 | 32, −15 | 21, 3 | **20, 849** |

The gateway's case was slow before its fault, so the host may be to blame. The tap's rise began in the second of the freeze, and lasted for seven. We have not traced it.
Its clients share the machine, and may have opened many connections.

We tried again. On the fake clock, a tap was frozen for 20 s with its connection full of log-probabilities. No answer of another link on the same gateway took over 24 ms (`TestNoOtherLinkWaitsForAFrozenTapOnTheSameGateway`), so nothing there waits for it.
Four runs of the real case, at 689 requests a second on four shared cores, showed no rise. But their calm seconds reached 480 ms or more, so they show little. If the rise is ours, it is a cost in processor time that needs the full rate.

Vaults and gateways hear of the ledger through taps, so we also froze each of two taps across two seals and their audit, with syncs of 2 ms. No answer of the other link took over 12 ms (`TestNoOtherLinkWaitsWhileAFrozenTapIsFencedAndAudited`).
With real processes at 1,000 requests a second, the nodes and the generator used 2.2 to 2.4 cores before a freeze, and 2.0 to 2.3 after it. The generator opened only about 40 more connections. So we know of no mechanism, but have not run the full rate again.
