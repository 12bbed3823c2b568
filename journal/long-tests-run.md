# Two hours of the long tier

**The problem.** `.ci/long` had [never run whole](long-runs.md). Its 235 jobs reserve about 250 core-hours. **It has still not run whole:** these two hours gave it about 14, on a VM of 32 cores that other work kept full.

**Method.** A script ran the jobs' own commands, with `-v`, from clean clones. Jobs in real time had six or seven cores, two or three at a time, where most ask for ten to sixteen. So soaks sent 60 or 70 requests a second, and not 100. Jobs of `processes` ran at most two tests at once.
The other jobs ran at idle priority. Temporary folders were in memory, but for one run of `agents`. The host sometimes withheld up to three quarters of the processors.

The code changed meanwhile. The planted bugs and the simulated jobs ran at 9a073c95, and the rest at a15c6351, e6dfb9d0, d1453190, b9043475, d81434ca, ca249f3a and 1602664e. **No job is a pass of the final code.**

## What ran

| Outcome | Jobs | Which |
|---|---|---|
| Whole, and passed at once | 99 | 27 of `planted`, 44 of `fuzz`, 17 of `simulated`, `golden`, `levels/amendments` and `timed/vault`. In `processes`: `levels`, `upgrade` and `privacy`. Two soaks: bands of idle work, and forgetful blackouts. The explorer's odd bypasses, steps of cases, and vault that gives up too soon |
| Whole, and failed | 13 | See below |
| In part, and passed | 25 | 18 jobs of the explorer and the liar, with their first 4 to 16 seeds. In `processes`: the tests on the fake clock of `cheats`, `checkers`, `coverage`, `offices`, `sites` and `standing`, and all of `retention` but three |
| In part, and failed | 2 | `processes/test/replicas`, and six seeds of the explorer's dead engines among other faults |
| Stopped, with no verdict | 5 | `processes/test/e2e` and `amendments/0`. The explorer's bands of idle work, challenges that cannot be replayed, and planted bugs for the liar. None had reported a failure |
| Not run | 91 | All 37 of `race`. 14 of `promises`, among them the soaks of ten minutes and of every scenario. All 4 of `engines`. 12 of `explorer`, 3 of `liar`, 7 of `amendments`. `timed/replica`, `timed/age`, `reproduce`, `kubernetes`, `gpu` and `many-links`. In `processes`: `overload`, `clients`, `console`, `deploy`, `docs`, `engines`, `engines/soak` and `lab/bench` |

**Some passes say little.** A fuzzer runs for 30 s of real time, and half of those jobs got under 30 s of processor time in all. `levels` skipped its upgrade from the last release, which needs that program.

**Tests with no verdict.** In `retention`: the draw that comes days late, vaults that prune as fast as they fill, and long paced answers. In `replicas`: the hundred honest crashes, and the real pause of one replica. Its 64 real taps with wild clocks passed.
The liar exploited one of its seven planted bugs. It had not exploited "believe one replica's count of seals" or "let a replica vote" after 28 of their 60 seeds, and the other four did not run.

## What failed

No failure was traced to a loss, a wrong answer or a false verdict. One invalid receipt has only a likely cause.

| Test | Cause | Since then |
|---|---|---|
| **The product** | | |
| Gateways beside saturated vaults | [They swing around the ring](bugs/gateways-swing-around-the-ring.md), as at bab205ae | A known issue |
| Syncs of 400 ms on every replica | [A record waits for two commits](bugs/held-record-waits-for-two-commits.md), as at bab205ae | A known issue |
| Each fault alerts the operator | The site was not called well after a late checker's return. 8136663c fixed a stale name with that symptom | Passed after that |
| **The tests** | | |
| The planted `ack-before-sync` | [The taps' records hid it](bugs/taps-records-hide-a-missing-sync.md) | Caught, so all 29 have been |
| The vaults' planted stale cursor | [No schedule aimed at it](bugs/stale-cursor-went-uncaught.md) | Caught |
| The explorer's dead engines, seed 5 | `status` judged an engine by answers from the storm, since none came after it | Mended, and passed four times |
| `FuzzEntries` | One entry has an older form on purpose | Mended, and passed |
| The soak under a release schedule | Its verifier knew no `ping` in a stream of Messages | Mended, and passed |
| The trace of a paused tap | Probably the request came before the signal had stopped the tap | Mended, and passed seven times |
| Clients leave a tap that is cut off, behind Traefik | One receipt of 1,458 was `invalid`, and the history was not kept. The harness took a stream that fails after a keep-alive for a whole answer, which would give that. **We did not see that stream** | The harness is mended, and keeps such a history. Twelve more runs behind balancers passed, and none had such a stream |
| **How we ran them** | | |
| The planted `outage-counts-as-recorded` | Four soaks at once left 5% of seven cores free, and `standing` timed out | Caught in a second run |
| Two tests of Codex | Its sandbox hides `/dev/shm`, where it was installed | All of `agents` passed on a disk |
| Failed allocations in llama-server, a long past of format 3, the cost of reveals, `FuzzTimeOfAPrompt` | They have real deadlines, and ran at idle priority | Each passed alone. The first three are now in jobs with cores of their own |
| Every task replays on vLLM | vLLM did not start in five minutes at idle priority | **Not run again.** Its job now has cores of its own |
| A replica's disk, a crash with a bypass, and streams through outages | Three jobs shared six cores, and our samples have the host withholding 7 to 70%. The first two had requests refused. In the third, two streams of 751 timed out, which we did not trace | Each passed alone |
| A replica's memory | Requests got 429 in that run, and again alone, while the host withheld up to 76%. Memory was within its limit both times | Passed in a third run, on a calm host |

[The tests that were changed](eased-tests.md#the-long-tiers-run) are listed with the others.

## For the next run

- A soak needs over two cores. Three on seven cores fell behind and stayed so, and took five times as long.
- A seed of the explorer costs 12 to 60 s of processor time, so its jobs alone need some 30 core-hours.
- With `-short`, a job of `processes` runs only its tests on the fake clock, which can use idle time. The skipped ones are then what needs real cores.

## Four more, on an idle machine

These ran once each at `100fbd9f`, with all 32 cores of a Xeon VM to themselves. The table of jobs above does not count them.

| Test | Result |
|---|---|
| `TestAHundredThousandChallengesDrain` | Passed. A backlog of 102,054 drained in 32 s. A replica took 753 MiB, and a checker 184 |
| `TestAHundredThousandHonestChallengesRaiseNoAlarm` | Passed. All 153,395 challenges matched |
| `TestSixtyFourLinksOnOneMachineAddAtMost25ms` | Its known bug did not show: 17 ms were added at p99, and 7.6 cores |
| A frozen tap at 20,000 requests a second | Its known bug did not show: no second's p99 was over 11 ms |

One run does not rule out a bug that shows only sometimes, so the last two stay among the known issues.
