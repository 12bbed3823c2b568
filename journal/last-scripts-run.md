# Do the scripts of earlier bugs hold, and does the release's site upgrade?

Each of 351 earlier bugs has a script, which is kept outside this repository and runs the real programs as separate processes. It says that its promise holds, that its bug shows, or that it could not tell.

**Every script has held, six of them only as ported copies. None showed a regression.** Only 203 were run again on the last code. No control or other variant was run, and one run of a script that depends on timing proves little.

They shared six cores of a Xeon with AMX, up to about eight at a time, so the cores were mostly 80 to 90% busy. Each was written for four cores of its own. All but those of `history` kept their files in memory.

| | First pass | Second pass |
|---|---|---|
| Commits | Seven, from 9a073c95 to 31621b79 | d81434ca, 39a8268c and 1d4bf781 |
| Scripts | All 351 | 203 |
| Held at once | 335 | 188 |
| Held when run alone | | 4 |
| Held on a later run, on emptier cores | | 5 |
| Held as a port | | 6 |
| Said that the bug shows | 1 | 0 at their last run |
| Could not tell | 15 | 0 at their last run |

The second pass had those 16, all 17 scripts of bab205ae's bugs, and the 82 whose names speak of a loss or an accusation. The quickest of the rest filled it up. After d81434ca the programs changed only in a limit on the collector's headroom, and in a tap's refund of a charge.

## What did not hold at once

| Scripts | What happened | Afterwards |
|---|---|---|
| `slow-syncs-refuse-requests` | **Its bug showed** on cores 85% busy: 13 of 900 requests were refused | None of 900, on cores 47% and 20% busy. Its p99 is 1.14 s, and a tap refuses at 1.3. Syncs of 400 ms are [a known issue](bugs/held-record-waits-for-two-commits.md) |
| `new-link-refuses-behind-the-balancer` | **Its bug showed** in the second pass, on cores 90% busy: 9 of 200 requests failed. But the new tap did fail `/health`, so that was not the old bug | Held on cores 59% busy, and in the first pass |
| `R7-register-forgets-after-one-failed-read` | **Its bug showed** in the same minutes: the register had not read the site again within 25 s | Held on cores 64% busy, and in the first pass |
| `write-confirmed-by-moved-vaults`, `tiny-requests-cause-reveal-missed`, `lost-disk-at-upgrade-rewrites-the-past` | Their set-ups were too slow on cores 85 to 91% busy | Held alone |
| `cut-off-tap-draws-the-balancers-traffic`, `two-disks-lost-while-status-says-three`, `lost-rack-loses-failed-samples` | The same in the second pass, twice each for the last two | Held on cores 35 to 61% busy |
| `lost-rack-loses-failed-samples`, in the first pass | The operator's `status` exited with 1 after a mismatch | It no longer does |
| `clean-period-accused-without-a-majority` | The console did not yet have an epoch's end, on cores 94% busy | Held twice |
| The two scripts that need AMX, `L35-stranger-stops-idle-work`, `misnamed-adapter-serves-the-base-model` | The plugin for vLLM refused to start with AMX | It was [tried there](bugs/plugin-and-amx.md), and the refusal is gone. All four held |

That busy cores were the cause rests on those reruns, and on no trace.

## The ports

Each keeps its script's checks. None was run on the programs that had its bug, or had a second reading.

| Script | Why its set-up failed | How the copy differs |
|---|---|---|
| `raising-the-rate-accuses-of-training` | Terms on compute need `engine_percent` | It declares 30. One run of three could not tell, since its worker was short of processor time |
| `pale-banner-hides-later-training` | It needs training that gets no finding, and under a new accord this much gets one | bab205ae makes the accord, which keeps its old rule, and the new programs run it |
| `replaced-key-still-signs-dossiers` | `export` now refuses a replaced key | The thief exports with a build that lacks the refusal. The unchanged `verify` says `UNSOUND` |
| `bundle-omits-amendment` | Its last amendment never applied while the taps, checkers and office kept their old keys | Those nodes get their new keys |
| `full-replicas-wait-for-third-checker` | A tap now refuses large prompts while the replicas are short of room | The disks shrink to the same 16 MiB free after the prompts are answered. It also demands that three replicas report a full disk |
| `long-outage-gives-missed-reveals` | It needs 2.5 epochs a second, which this machine missed even with no other script. Beside others, bab205ae and the new build each made about 2 | It allows twice the time for the same 500 epochs, and keeps its files in memory |

**A wrong guess** made the copy of `full-replicas` use prompts of 3 MB, five times the original's, for fear that the openings would fit. It then said that the bug shows. Half of the samples had verdicts after 110 s, and the count was still rising. A longer run was cut off before it could tell. A full replica keeps each opening for 10 s while a checker is down, so that backlog should take over two minutes. It was not seen to drain.

## A site that bab205ae left

bab205ae deployed a site as the guide says, with a network namespace for each host, HTTPS, the firewall, three racks and llama-server. It served 840 requests, and had an amendment, a tap's outage, and a spell on other weights with 31 mismatches.
It left seven findings, a follow-up, a case with a reply and a review, saved receipts, a bundle and a dossier. Then it was stopped under load, and 39a8268c was started by the changelog's steps.

| Check | Result |
|---|---|
| The office's `status` | All well after 4 s |
| 17 epochs, their challenges, the findings, the case, the period's standing and bound, each receipt, and the accord's identity | The same. Findings gain an `id`, and one's text says "the next" for "lane 2" |
| `verify` on the old dossier, bundle and case, and the saved receipts offline | The same results. A bundle's report gains a line with its hash |
| `explain` on old failed samples, and a follow-up of an old epoch | The text is found, and the samples match |
| Going on | Every request was served, and every sample matched. The case was closed, a second amendment applied, and a second cheat was caught. `fsck` passes on every replica and vault |

An earlier run at d81434ca, on cores 89% busy, read the same too. But it took 45 s to be well, refused one request of 204, and gave each tap an `unexplained-gap` for the stop.
In both runs the operator's `status` still had one complaint just after the office's had none. That line was not saved.

## A fresh clone, and the packages

These ran once each, at d81434ca, with only a loopback network.

| What | Result |
|---|---|
| `go run ./cmd/tapseal demo` in a fresh clone | Passed, and caught both cheats, in 77 s on busy cores |
| The same from `go install`, in an empty folder, with the clone deleted | The same, in 48 s |
| Python's wheel and source archive, with `openai` | Whole and streamed answers verify, and a wrong identity is refused |
| `npm pack` of `js` and of the root, with `openai` | The same answers verify, and `prove` says `sealed` |
| `receipt verify` on what those saved | All 8 are sealed |
| The archives of the plugin and of the worker for GPUs | They build. They were not installed |

In the first demo, the third act said `CAUGHT`, and then gave a standing whose reason was that the inspection had been down, which is "not held against the operator". The second gave the reason "over budget".
