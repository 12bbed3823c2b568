# An hour of the soak, and the long tier

**The problem.** No hour of the soak had ever passed on this ledger, and `.ci/long` had never run whole. Some 280 fixes had been checked mostly by the gate.

These runs had eight cores of a busy Intel Xeon VM, for two hours. `.ci/long` wants sixteen quiet ones, for much longer. **So it has still not run whole.**

## The hour

`go run ./test/promises/soak --seed 1 --duration 1h --amend --scenarios all --heavy`, with four replicas over HTTPS, **passed** on the product of fc00a28b. It has not been repeated after the later fixes.

| Faults | Scenarios | Amendments | Exchanges | Epochs | Challenges | Violations |
|---|---|---|---|---|---|---|
| 554 | 30 | 22 | 364,561 | 1,583 | 34,444, all matched | 0 |

Two earlier starts were given up, because [fixes had outdated the soak](bugs/soak-outdated-by-two-fixes.md).

**Four cores are too few.** Two scenarios wait for a standing that takes under 5 s. After 800 epochs with wrong clocks, one costs 1.5 s of processor time, and the command got a seventh of a core.
So the run was given eight from its 38th minute, of which other tests used two. Four of those waits still took about three minutes each, of the five that are allowed.

## The stages

| Stage | Commit | What ran | Result |
|---|---|---|---|
| `golden`, `age` | fc00a28b | All | Passed |
| `timed` | fc00a28b | All | The test of a backlog failed at a load average of 300, when proving a draw took 1.8 s. Alone that takes 10 ms, and it passed |
| `simulated` | fc00a28b | All but `test/explorer`, which was stopped after about 30 seeds of odd bypasses | One planted fault had gained a second defence, and is now planted past both. One seed found [a bug](bugs/outage-hid-odd-probes.md). The rest passed |
| `reproduce` | 63826127 | All | Passed |
| `explorer` | 63826127 | Seeds 1 to 40 of 1,100, with 4,336 faults. Seeds 1 to 10 of a successor accord | Passed |
| `liar` | 63826127 | Seeds 1 to 16 of 400, with 185,911 lies | Passed |
| `amendments` | 63826127 | 50 cases of about 1,130: `retire-vault`, and `rekey-replica` with a replica as the victim | Passed |
| `fuzz` | 63826127 | All 68 fuzzers, for 8 s each instead of 30 | Passed |
| `processes` | 63826127 | The tests that the long tier adds or enlarges, in `replicas`, `checkers`, `coverage`, `deploy` and `standing`. Most of those in `retention`, and a few in `cheats`, `wayout` and `promises` | See below |
| `soaks` | 63826127 | vLLM with the test model, and 300 answers instead of 3,000 | Passed, with 4,300 challenges |
| `race` | | Nothing | |

Five tests of `processes` failed.

- Two tests of pruning waited for disks with no byte on them. The shards did go, but a vault now always keeps three small notes. The tests allow just those. One of them had thereby also lost its check that an open stream is on disk, and has it back.
- `TestRealVaultsPruneAsFastAsTheyFill` and `TestLongPacedAnswersOnABusyLinkAreRevealedInTime` failed on four cores. On eight they passed, the first only once those were idle. Its troughs were then 0.78 to 0.94 of an epoch, and 0.81 to 0.97 on 8404ab6a.
- `TestThreeThousandSamplesCatchOneInAThousand` had two cores, and judged five epochs in five minutes. That is [an overloaded audit](bugs/overloaded-audit-stops-service.md). It was not run on more.

The test of 64 real taps with wild clocks passed on eight cores, and kept five busy.

## Checks that can fail

The soak now has planted bugs for P6, P8, P9 and P10, and caught each. The first for P9 made every lane lag by three epochs. A tap stopped for good at once. Without that defence the soak missed it, because its check compares lanes with each other. The bug now delays one link.

The soak also has the explorer's [faults of many vaults](explorer.md#faults-of-many-vaults-at-once), and with them catches a vault that takes a failed read for a loss. Only the explorer has a successor accord and odd bypasses.

Four planted bugs had escaped the soak or the liar: a Raft store that trusts an old file, ledger time that follows the wall clock, a reader that believes the first replica, and one replica's word on a receipt.
Each is now planted against a small test that aims at it.
