# The soak's hour with two sites

**The problem.** The first hour of [the soak's page](../test/promises/README.md) has two sites, two offices, racks, follow-ups, amendments, heavy clients and every scenario. It had never passed whole, though its parts had in short runs.

```sh
go run ./test/promises/soak --seed 1 --duration 1h --sites --amend --heavy --relays --offices 2 \
    --scenarios all --up=--racks=3 --up=--policy=hold=3
```

## The runs

All were on a 32-core VM that ran other tests on its other cores, with the run's folder in memory.

| Commit | Cores | What ran | Result |
|---|---|---|---|
| 9a073c95 | 6 | That command | Six violations of availability in round 5. Stopped by hand in round 6, which could not end |
| 7571b60b | 6 | The same, with 20 of the scenarios | Six rounds passed. The seventh ended the run with a violation of progress |
| b9043475 | 10 | That command | **Passed,** with its closing checks, in 66 minutes |

| The last run | Faults | Scenarios | Amendments | Exchanges | Of those, whole | Epochs | Challenges | Violations |
|---|---|---|---|---|---|---|---|---|
| The site with faults | 469 | 25 | 11 | 303,740 | 211,778 | 1,478 | 73,664, all matched | 0 |
| The calm site | 0 | | | 3,058 | 2,932 | 1,763 | 7,269, all matched | 0 |

- No stream was shed before a drain, so the easing below played no part in it.
- Five staged faults gave up a wait, and so may have tested less than they aim to. One was in `missed-recipe`, whose vault was not seen both unready and without the source within 30 s.
- The command's flags leave out `dead-replica`, `not-replayable` and `greedy-client`.
- The host withheld up to six of the ten cores at times.
- Later changes to the tap have not had the hour. Nor has the page's second command, with five replicas and cheats, been run on this code.

## What stopped the first two

We changed only the soak.

| How it showed | Cause | Change |
|---|---|---|
| Six streams "failed while a tap drained" | They were refused two seconds before the signal, by a tap that we take to have been short of processors | [An easing](eased-tests.md): the scenario first gets its streams open |
| One calm took over five minutes | The soak exported one bundle at a time, which on full cores barely kept up with epochs of 2 s | It exports six at once, and still checks them in order |
| That round then never ended | All its receipts went to one `receipt verify`, which was killed after 30 s, again and again | A thousand go to each command |
| The vaults "did not prune" | Two scenarios stop the office, and wait until the last drawn epoch is pruned. `hold=3` forbids that, so this command could never have passed | They draw `hold` more epochs first |

Six cores were 5.2 to 5.6 busy, with no hot spot. The vaults took 1.3 cores, the replicas 1.6, the soak's commands 0.8 and the soak itself 0.4.

With heavy clients, each of the three scenarios of shared text makes its round last 8 to 10 minutes. Most of that is a wait for an answer of 32,768 tokens to end. So about 25 minutes of the hour have little load and few faults.

**A wrong guess.** The soak seemed to end only on SIGKILL. Ctrl-C ends it at once. It is `unshare`, in whose place it runs, that ignores a SIGTERM sent to that process alone.

**Not traced.** Earlier short runs on starved cores had one 408 for a small body, and a `standing` that gave no answer for five minutes. Neither came again.
