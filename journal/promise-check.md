# Checking the promises from outside

**The problem.** Every package had tests that were written together with it, and so shared its assumptions. Nothing had put
all roles under overlapping faults at once, or checked the evidence with anything but the code that made it.
[docs/promises.md](../docs/internals/promises.md) lists the promises, the checks and the faults. This is why they are as they are, and what they found.

## Choices

**No safety check may look at a stopwatch.** The machine had a load average of up to 500, and fault tests with time limits were
failing on it for no fault of the code. So an absence is counted only from when its fault is confirmed until just before it
is undone, and a report must know only what had been heard before it was asked for. Slowness can hide a violation, but cannot make one.

**Storms and calms, not a steady drizzle.** A drizzle checks progress once, at the end, and cannot say when a lost disk is whole
again. With a calm after every 20 s of faults, progress is checked about a hundred times an hour.

**Real failures where the kernel has them.**

| Fault | Chosen | Passed over, on paper |
|---|---|---|
| Loss of unsynced writes | ext4 on a loop device, shut down without flushing | A FUSE file system would be harsher, but puts the checker on every commit's path. A hook in the product tests only the writes that go through it |
| Partitions | A routing rule between namespaces | A proxy in front of each node acknowledges packets, so TCP never sees the loss |
| Delay | A rule that routes through a TUN device | This kernel has no netem |
| Clock jumps | `go build -overlay`, with one more line in `time.Now` | A clock passed around the product misses every library's, and any call that forgets it |
| Aiming | Thirteen one-line pause points, behind a build tag | A log line or a gauge shows a step only once it is over |

## Planted bugs

Each is a patch in [`test/promises/bugs`](../test/promises/bugs), run with the one kind of fault that its header names. All fourteen were caught in their first run.
These are those runs. [Some were lucky](#a-planted-bug-that-got-away).

| Bug | Caught as | Faults | Seconds, with the build |
|---|---|---|---|
| Release after one acknowledgement | P1: text came while two of three replicas were paused | 1 | 19 |
| Acknowledge before syncing | P1: a receipt for record 498 of a lane closed at 490 | 1 | 27 |
| Skip catch-up | P1: a receipt for record 950 of a lane closed at 846 | 1 | 29 |
| No start-up guard | A replica answered, with only a restarted one to vote for it | 2 | 25 |
| Close a lane without fencing | P1: a receipt for record 759 of a lane closed at 759 | 4 | 24 |
| Draw before the seal | P3: the proof is not the VRF of the root | 0 | 16 |
| Prune before the reveal | P7: reveal-missed | 18 | 101 |
| A verdict from one vote | P4 | 4 | 37 |
| Plaintext in a log | P5: the marker, in base64 | 1 | 28 |
| Ledger time follows the wall clock | P1: a receipt expired early | 21 | 113 |
| Batch sizes left out of the commitment | An opening that all three checkers passed does not hash to its record | 0 | |
| An amendment's number of samples ignored | P3: the wrong number of challenges | 2 | |
| A receipt is missing unless it is sealed | P7: a complaint about a true receipt was upheld | | |
| A dissent with two votes for evidence | The votes show no dissent | 10 | |

Planting them showed a hole in the first set of faults. A replica has two defences at its start, one for lanes and one for the
ledger, and each hides the lack of the other: by the time the guard lets a replica in, background copying has filled its lanes.
By our reading no fault then in the set could expose a skipped catch-up. That takes a minority too full for records but not for
the ledger, the rest but one wiped and cut off from that one, and a dead tap. It is now the fault `last-copy`.

Two patches later slid to the wrong place, and still "applied": they only added lines, and so were anchored by nothing. Now every hunk
replaces a line, and an ordinary test compiles the result.

"Draw before the seal" is planted as a draw that leaves the root out. The product's own verifier is given the same bug, and passes it.
Three of the last four are of that kind too, and the first version of the soak had no check that looks where they are.

**Getting at the openings.** No command gives one out, rightly. A client of the replicas' gRPC would have needed the product's envelopes and TLS.
So the soak reads blob packs off the replicas' disks every 30 ms, and names each blob by its own hash, so that a damaged pack can only hide one.
We expected to lose many to the archive, which deletes them. In the first run it saw all 3,018.

## A lost record that stopped the bundles

`ack-before-sync` was once reported only as a false accusation and a lack of progress, and not as the breach of P1 that it is. The blackout came just after a seal,
so the bug lost records of an epoch that was sealed and not yet drawn. That epoch could never be drawn, no later bundle appeared, and the check of P1 read only bundles.
Each calm now also asks the replicas about the last receipt of every lane, which needs no bundle.

## A planted bug that got away

`verdict-from-one-vote` had been caught in every run, until one in CI lasted its ten minutes: 134 faults, 6,404 challenges, no violation.

**The cause.** The check was not blind, and the patch still worked. The state that shows the bug was never brought about. Its fault was `pause`, one node
at a time. Of the 134, 25 hit a checker or a replayer, and each left two checkers voting. So a challenge had one vote only for the instant between two writes,
and a poll every 400 ms, of one epoch in three, had to land in it. A busy machine stretches that instant. At a load average of over 100, 3 reports of 298 showed a lone vote,
and the bug was once caught before the first fault. So the catches had owed nothing to the fault, and the real system had seldom been seen with one checker.

A longer run or another seed would have kept the luck. Instead a fault now makes the state, and holds it until it has been seen: `lone-checker` pauses two
checkers until a challenge is reported with one vote. Under it 89 reports of 232 showed one.

**The others.** We timed every bug over several seeds, and six more were slow or hung on chance.

- *Ledger time from the wall clock* needed a jump forward on the one replica that keeps time. Both timed runs caught a receipt that expired under 1.1 s early. Now every clock leaps at once.
- *Prune before the reveal* needed a random role to be the office or the vaults, for long enough. Now the office is away until five epochs wait.
- *Close without fencing* showed that `zombie-tap` did not do what we thought. A lane is surveyed twice, to open its gap and again for the seal. The tap came back at the
  first, so the second covered what it wrote, unless that raced. `last-word` holds the sealer after the second, until the tap has answered a request.
- *No start-up guard* needs the replica to find its file, and two draws in three wiped or replaced it. Those are now a kind of their own.
- *Plaintext in a log* needs a refusal, and half the pauses were too short for one. `refusal` waits for it.
- *A dissent without evidence* was certain, but findings were first checked in the tenth round. They now are in the first.

Seconds are from the cluster's start to the violation, on a 32-core Xeon VM at 2.3 GHz with a load average of 25 to 220. A run is `go run ./test/promises/soak --bug PATCH --seed N`,
with the flags in the patch's header. Tries are the faults begun by then, which overstates them, since a report lags its cause.

| Bug | Before: catches in tries | Seconds | Fault now | Catches in tries | Seconds |
|---|---|---|---|---|---|
| A verdict from one vote | | 2 to over 600 | `lone-checker` | 8 in 8 | 7 |
| Ledger time follows the wall clock | 2 in 31 | 79 to 100 | `clock-leap` | 8 in 8 | 13 to 20 |
| Prune before the reveal | 2 in 9 | 34 to 48 | `late-draw` | 8 in 8 | 35 to 45, with a deadline of 20 |
| Close a lane without fencing | 8 in about 29 | 11 to 42 | `last-word` | 8 in 10 | 9 to 10 |
| No start-up guard | 7 in 19 | 6 to 71 | `restart-while-short` | 8 in 8 | 5 to 6 |
| Plaintext in a log | 7 in 13 | 17 to 23 | `refusal` | 8 in 8 | 14 to 23 |
| Release after one acknowledgement | | | unchanged | 7 in 7 | 5 to 6 |
| Acknowledge before syncing | | | unchanged | 7 in 7 | 8 to 14 |
| Skip catch-up | | | unchanged | 7 in 7 | 12 to 14 |
| A dissent with two votes for evidence | | 92 | needs none | 5 runs in 5 | 11 to 17 |
| An amendment ignored | | | needs none | 4 runs in 4 | 23 to 30 |
| Draw before the seal, batch sizes left out, a hasty complaint | | | need none | 4 runs in 4 each | 1 to 3 |

Eight in eight puts a try's chance above 0.68, with 95% confidence. The slowest try, the late draw, fits 13 times into ten minutes, so if tries are independent that bug
gets away less than once in a million runs. The others have weaker bounds, down to 0.49, but 30 tries or more. No run was on a quiet machine.

The new faults are in every soak. Alone, and among the rest in the four long tests' 609 faults, they gave no violation without a planted bug.

**Runs that show nothing.** A soak's test also fails if some check had nothing to check. Findings are certain, since founding the cluster leaves each tap a closed lane.
But five counts came from watchers with time limits, which a short run on a busy machine could have outrun. The load now goes on until each has had an answer.
With `--cheat` or `--withhold`, the long tests expect 70 or more of what they need one of.

## What it found

**Evidence was lost for good.** After an hour and 1,883 faults with three replicas, 17 of 1,455 bundles were on no replica.

1. Replica 2 was given an old copy of its folder. It read and checked every file, caught up, and said that it was ready.
2. Replica 0 was wiped. It rightly left for later the bundles that both others held.
3. One of replica 1's files, with 17 bundles, was cut short.
4. The power failed everywhere, 100 s after the copy. Nobody had ever synced the copy, and replica 2 lost 117 files.

No more than one replica was known to be damaged at any time. The fault was in step 1: what can be read is not yet durable. Every
start now syncs every file before it vouches for any, and a vault does the same. The lanes' simulation had missed it because its
backups were born synced. `TestWhatWasRestoredSurvivesAPowerLossOnceTheReplicaHasCaughtUp` fails without the fix.
Receipts and roots were unharmed, so only the last check of the run, which exports every bundle again, noticed.

**A vault's repair backlog never emptied.** This came in the first storm with five replicas. A power loss left stripes too
short to rebuild, which is harmless, since they were never confirmed. They are forgotten once a seal closes their lane. But a vault
that started after that seal went looking for it only if it *held* shards of the lane, not if it *lacked* them. The runbook says to wait
for an empty backlog before stopping another vault, so an operator would have waited for ever. No data was at risk.
The test that is now `TestALaterSealEndsTheRepairOfALaneThatItLacks` failed without the fix.

**The formats document was enough, but not exact.** The second verifier passed every vector at its first run. It had to guess at
eight things, which the document now states: the names of the accord's tables; two limits on tokens in one request; spare bits in a
receipt's base64; the type of a checkpoint's signatures; a repeated cosignature, where it guessed wrong; the draw of an empty epoch;
when a bundle has no previous seal; and how reason 6 relates to a missed reveal. The meaning of `due` was also missing.

**Terms that a TOML library had edited were refused.** `version = 1` was understood only as a file's first line, and the library sorted the keys.
The amendments' own tests edit terms through the product's types. `TestTheVersionNeedNotBeTheFirstLine` fails without the fix.

**One false alarm, from the rig.** It fills a disk with a file, and did not sync that file's removal. A power loss brought the file back,
so the fault never ended. Service resumed two seconds after we removed the file. That did show a price of the start-up rule:
once every replica has restarted, one full disk out of five stops service until room is made.

## Faults that destroy nothing

[Reading the code](reading.md) found six ways to lose data that four clean hours had not, and most began with a disk that declined for a while. The soak's disks
only ever lost things, so it had to keep them to a minority. A passing error is the opposite: it harms nothing by itself, and so may strike every node of a role at once.

| Fault | Chosen | Passed over, on paper |
|---|---|---|
| I/O errors, slow disks | The overlay again: two lines of `syscall.Syscall` go through a function that reads the node's switches | This kernel has no device mapper or fault injection. Wrapping `os.File` misses the lanes, which use `x/sys`, and a module cannot be overlaid |
| A failed sync that loses its data | The loop device's file is in a tmpfs that is shrunk to what it holds | Imitating it in the overlay would test our idea of the page cache, and not the kernel's |
| Starvation | SIGSTOP, and a millisecond of SIGCONT | Busy loops starve the neighbouring tests too. A cgroup needs root, and outlives a rig that is killed |

**Half a second of read errors ended a cluster for good.** When they met a restart of all three replicas, each took its ledger and its lanes for damaged, and wrote
over them, to copy from the others. Then no replica held a genesis. It was the first fault of a run aimed at it; 43 faults drawn at random had missed it.
A start now waits such an error out, and writes over nothing.

**The missed reveals came back.** An honest operator had [once missed 34](reveal-fact.md#slow-is-not-silent), and never again. We tried a deadline of 5 s and 100 or 200 samples
every 2 s, with starvation that lasted over 15 s. Replicas that ran for a millisecond in 400 caused no miss, nor did vaults that ran for one in 200.
Vaults at one in 300 missed 806, and the order was wrong: epochs 14 to 17 were missed, and 12 and 13, which were older, then matched in full.
Those two were long, and so had longer deadlines. Vaults answer the oldest epoch first, so the short ones ran out while they waited behind one that was still in time.
Now no epoch is missed before an earlier one. `TestNoEpochIsMissedWhileItWaitsBehindOneWithALongerDeadline` fails without that.

A mixed run with that deadline then missed more, while every vault's disk was slow. An attempt at an opening had an eighth of the deadline for each segment, and a retry
twice as long as the last. But retries take turns, so all fifty samples failed twice before any had a third try, and every read was abandoned shortly before it would have ended.
A retry now waits a whole deadline (`TestARetryWaitsForASlowVault`). With each of the vaults' calls delayed by up to 30, 60, 120 and 230 ms, for 15 to 22 s each,
the old rule missed 340 challenges of about 2,700, at the last two. The new one missed none. It was one run each, at a load average over 100.

This second cause has the look of the original 34, but we cannot prove that it was.

**That mixed run failed again.** With the fix, the same storm missed 294 challenges of 13,205. In it every call on the vaults' disks waited up to 229 ms, and they were starved as well.
Seven openings came, and then none for 5 s. The run is `--seed 15 --spare-vaults --deadline 5s --samples 50`, in round 12, with the weights of `starve`, `slow-disk`
and `io-errors` raised to 14 and those of `lost-sync` and `no-descriptors` to 5. Its other rounds missed nothing, nor did 192 of the older faults with the same deadline.

At first we took that for the limit of what can be promised, and reworded the README. That was too soon. We made `slow-disk` do just that to every vault, over and over, and found two more causes.

- A vault read a segment with one call for each block, and a quiet link's segment has hundreds. Shards that lie within 8 KB are now read together (`TestShardsThatLieCloseAreReadTogether`).
- Every first attempt was abandoned after an eighth of the deadline. When all reads take longer than that, first attempts are pure waste, and take the time that the retries need. They now get twice as
  long as attempts have lately taken, up to half the deadline (`TestARetryWaitsForASlowVault`).

| Calls delayed by up to 229 ms, with a deadline of 5 s | The vaults' share of time | Faults | Challenges missed |
|---|---|---|---|
| Before | 1 to 5% | 8 | 2,550 of 4,504 |
| Reading shards together | 1 to 5% | 8 | 650 of 4,501 |
| The same | 1% | 6 | 250 of 3,350 |
| And every first attempt waits a whole deadline | 1% | 6 | 0 of 3,550 |
| **Or first attempts learn how long to wait** | 1% | 12 | 1 of 6,854 |

The fourth row was a probe. It would let two samples that wait for a hung disk hold up all the others until they were missed. We did not trace the one miss in the last row. Some limit must remain, where a single
opening takes longer than the deadline: no replica can tell that from a refusal. The README now says so. The Accord's deadline is 120 times as long as this one.

The mixed run was then repeated once, on 9647810, with the same seed and weights. It met the same storm, and all 15,693 challenges matched, through 242 faults.

We expected the failed syncs to lose something, since a restarted node can read from memory what never reached the disk. 55 of them in a row, each followed by a power loss, lost nothing that was confirmed.

## Totals

On a 32-core Xeon VM at 2.3 GHz, with a load average of 30 to 500 from other work. Each row is `go run ./test/promises/soak` with
those flags. Exchanges include refusals, which are 10 to 30%. The kinds of fault grew between commits, so a seed's draws differ between some rows.

| Commit | Flags | Minutes | Faults | Exchanges | Challenges | Violations |
|---|---|---|---|---|---|---|
| 8e7a98b | `--seed 2 --replicas 5 --cheat` | one storm | 11 | | | 1: the repair backlog |
| 377b53e | `--seed 1 --replicas 3` | 60 | 1,883 | 356,840 | 33,355 | 1: the lost bundles |
| 377b53e | `--seed 2 --replicas 5 --cheat` | 31 | 1,061 | 255,804 | 15,933 | 2: the rig's false alarm |
| f61c9c5 | `--seed 7 --withhold --deadline 5s` | 15 | 356 | 90,410 | 8,353 | 0 |
| 2cb410e | `--seed 11 --rate 200` | 7 | 181 | 86,360 | 3,217 | 0 |
| 0dcfa36, with both fixes | `--seed 1 --replicas 3` | 16 | 448 | 96,223 | 8,564 | 0 |
| 0dcfa36 | `--seed 22 --replicas 5 --cheat` | 16 | 467 | 101,716 | 8,998 | 0 |
| 8869897 | `--seed 1 --replicas 3` | 60 | 1,519 | 347,802 | 30,848 | 0 |
| 8869897 | `--seed 2 --replicas 5 --cheat` | 60 | 1,606 | 355,812 | 29,735 | 0 |
| The first with amendments | `--seed 31 --amend --storm 6s` | 6 | 70 | 40,590 | 3,018 | 0 |
| 107da14 | `--seed 41 --rate 3000` | 6 | 59 | 690,113 | 3,482 | 0 |
| 0e4d4a5 | `--seed 51 --amend` | 10 | 260 | 60,627 | 5,032 | 0 |
| 0e4d4a5 | `--seed 52 --replicas 5 --cheat --amend` | 10 | 261 | 61,451 | 5,251 | 0 |
| cb126f4 | `--seed 53 --rate 1000 --amend` | 11 | 274 | 647,171 | 4,761 | 0 |
| 9ef9749 | `--seed 103 --rate 3000` | 9 | 159 | 1,375,634 | 4,962 | 0 |
| 9ef9749 | `--seed 101 --replicas 3 --amend` | 60 | 1,607 | 353,169 | 29,761 | 0 |
| 9ef9749 | `--seed 102 --replicas 5 --cheat --amend` | 60 | 1,735 | 359,252 | 29,739 | 0 |
| **9647810** | `--seed 201 --replicas 3 --amend` | 60 | 1,509 | 350,790 | 29,363 | **1: the rig's false alarm** |
| **9647810** | `--seed 202 --replicas 5 --cheat --amend` | 60 | 1,620 | 366,009 | 29,536 | **0** |
| **792e416**, the same product | `--seed 201 --replicas 3 --amend` | 46 | 1,132 | 265,838 | 21,818 | **0** |

The last three came after the last change to the product, with the staged faults and those that destroy nothing in the mix. They checked 13.3 million receipts. The honest ones' challenges all matched, and the cheating one had 4,408 mismatches.

In minute 28 of the first, a replica "ended with no fault and no reason". The rig had restarted it, and a millisecond later took its file descriptors, while the process was still `nsenter`. The product never ran.
Our first mending spared any node that did not answer at once. An independent review refused that, since it dropped the fault and still counted it. Now the fault waits for the node's monitor, and then strikes.
The repeat is shorter than an hour for lack of time, and a start of it on the first mending was stopped after a minute or so.

The two hours on 9ef9749 checked 10.4 million receipts, opened every opening, and passed 52 amendments.
The honest one's challenges all matched. The cheating one had 3,976 mismatches.

The complaints broke the test of planted bugs. A lost record now showed first as an upheld complaint, under P7, and that stopped the run before the check of P1 had its turn.
A run now goes on `--until` the promise that its patch names. Its seed, faults and limits are the same, and all 14 are caught.

In the runs on 0dcfa36 no replica lost a batch of files to a power loss, which had happened five times in 16 minutes of runs just before the fix.

At `--rate 3000` the clients were short of processors, and sent about 2,000 a second on 107da14, and 2,550 on 9ef9749. An earlier try was stopped after 46 faults and no violation,
since other work left it a third of the 3,000. A first try with `--amend` was stopped by the file that began with another line than its version.

In the run with seed 31 a tap was found dead at the end of a 42 s absence, with nothing on its standard error but its log. The soak then only counted such exits,
and restarted the node. Such an exit is now a violation, with its status. One short run has failed by that since, with a hangup: the shell that had started
it in the background exited while a node was paused. That had also happened during the tap's absence, so it is the likely cause there too. Start a long soak with `setsid`.

Six more runs, before 8869897, were stopped early, to move to a later commit or configuration, and so lack the final checks. With their 1,226 faults they had no violation.

## Scenarios, and the standing

A review of `81159ce` lost data, left clusters down and got "in compliance" where nothing had been checked, although the soak had passed for hours. The soak had three blind spots.
Vaults prune within seconds, so data that repair had mishandled was gone before anyone needed it. Every fault was undone before progress was checked, so nothing had to recover
beside a replica that stayed dead. And the standing was checked only for false accusations, never for unearned praise.

The first two cannot be fixed by adding faults to the storms. "No request fails" is true only if nothing else goes wrong at the same time. So each round can now play one
[scenario](../test/promises/README.md#scenarios) alone. The vaults' scenarios keep the office down, so that nothing new is pruned, and read the shard files with a second parser.

We planted four bugs in throwaway builds, once each, to see the new checks fail.

| Bug | Scenario | What caught it |
|---|---|---|
| A vault is ready before it has caught up | `replace-vaults` | It lacked its shard of all 1,294 stripes |
| Any token from a clean stop is accepted | `bare-majority` | The replica resumed from its old copy, and Raft panicked |
| Replicas ignore that a majority of disks is lost | `lost-majority` | Clients got text |
| Time for which the inspection was down counts as recorded | `stop-all` | The standing was `compliant` |

The runs were on a 32-core machine shared with other jobs, at a load average of 20 to 520, while the packages were being reorganised. Minutes are those of the rounds.

| Commit | Flags | Minutes | Faults | Exchanges | Challenges | Violations |
|---|---|---|---|---|---|---|
| Before the new repair | `--seed 301 --amend` | 9 | 253 | 58,657 | 4,462 | 0 |
| The first with scenarios | `--seed 302 --scenarios all --storm 0s` | 4 | 21 | 23,244 | 2,104 | 10: the check's own mistake |
| Soon after | `--seed 303 --replicas 5 --cheat --scenarios all --heavy` | 9 | 170 | 54,443 | 4,497 | 11: the same |
| 53099bd | `--seed 304 --amend --scenarios all --heavy --timeout 150s` | 8 | 90 | 45,597 | 3,029 | 1: a backlog of repairs |
| 434a576 | `--seed 7 --withhold --deadline 5s` | 4 | 94 | 25,889 | 2,531 | 0 |
| 9ed765c | `--seed 305 --replicas 5 --cheat --amend --scenarios all --heavy --storm 10s` | 8 | 107 | 46,822 | 3,955 | 1: a gap timed short |
| 665c222 | `--seed 304 --amend --scenarios all --heavy --storm 10s` | 8 | 88 | 43,703 | 3,543 | 0 |

**The check's own mistake.** The office's alarm that history was contradicted had always been a violation. After `lost-majority` that alarm is right. It is now required there, and still forbidden at any other time.

**A backlog that needed no repair.** Five vaults each had one segment in their repair backlog for the whole timeout, though all nine were ready, with a loss margin of 3 and no lost blocks.
In that state the backlog can hold only blocks that repair judges to have never been confirmed. They stay until they are pruned, and an answer of 32,768 tokens was keeping one lane from being pruned.
The disks were gone before we could confirm that the segment was of that lane. No data was at risk, but with hourly epochs any torn write would have raised `TapsealRepairLagging`.
A new gauge counts such segments, and the alert leaves them out (`TestATornWriteIsCountedApartInTheBacklog`). The soak excuses them only with `--heavy`.

**A gap that was timed short.** A tap that was away for 32 s showed as 31.85 s unrecorded. Replicas look at the lanes every 250 ms, so a link's gap could come out up to about half a second short, and more on a starved machine.
The `dark-link` check was first given an allowance of 2 s. Then the replicas were changed to round a gap up, and the allowance was taken away again. Outages of the inspection itself showed as 0.3 to 3 s longer than the time for which the soak held them.

**Clean stops had loosened the soak.** When replicas learnt to resume after a clean stop, the soak began to excuse every replica that got SIGTERM from catching up. It now excuses one only if it exited cleanly,
and enough peers were there to witness the stop and have not died since. Half of the clean restarts now also back the disk up, so that some old disks are copies of a clean stop.

## The check of format version 1

The check was repeated after the last fixes. Each run had a virtual machine with 8 AMD EPYC cores and 32 GB.
The first four ran on `bd56d70`. The last three ran on `410307f`, whose product differs only in `winRoom`.

| Flags | Minutes | Faults | Exchanges | Challenges | Violations |
|---|---|---|---|---|---|
| `--seed 7101 --amend --heavy` | 61 | 1,342 | 370,125 | 30,466 | 0 |
| `--seed 7102 --replicas 5 --cheat --amend` | 57 | 1,212 | 341,565 | 31,424 | **1** |
| `--seed 7103 --amend --scenarios all --heavy --storm 10s` | 13 | 190 | 72,389 | 6,691 | 0 |
| `--seed 7104 --replicas 5 --cheat --amend --scenarios all --heavy --storm 10s` | 12 | 162 | 72,371 | 6,293 | 0 |
| `--seed 7107 --amend --scenarios all --heavy --storm 10s` | 13 | 168 | 70,043 | 7,026 | 0 |
| `--seed 7108 --replicas 5 --cheat --amend --scenarios all --heavy --storm 10s` | 12 | 180 | 69,774 | 6,896 | 0 |
| `--seed 7109 --amend --heavy` | 31 | 816 | 185,823 | 15,709 | 0 |

Every challenge of the honest runs matched. Each run with scenarios played all that suit its number of replicas. A link that was dark for 32 s showed as 32.3 to 32.7 s, in eight tries.
A run with seed 7105 was stopped after two minutes and no violation, to move to the later version.

**`tapseal standing` slows down as the inspection ages.** In minute 52 of seed 7102, after about 1,240 epochs, the command gave no answer through five minutes of calm,
while epochs went on closing. The soak gives each command 30 s and two processors. The run ended there, without its final checks.

The command starts from an empty reading, and its cache holds only the epochs' counts. So every call fetches every watch, probe report and finding from each replica, and verifies each copy.
On the runs with three replicas, one call took 2.8 s of processor time after about 570 epochs, and 10.8 s after about 1,230. The stacks that we sampled were all in those signature checks.
Five replicas sign more watches and serve more copies of each, and the lying checker had added 1,192 findings. The soak does not keep a failed command's error,
and the cluster was gone before we looked, so the timeout is inferred from these figures. The console keeps its reading, and pays this cost only when it starts.
With hourly epochs, 1,240 is 52 days. The soak's limit should stay as it is.

Two causes were then fixed. A reading now verifies each distinct fact once, not once for each replica. With five replicas and 400 epochs, that took a call from 1.8 s of processor time to 0.6 s (three runs each).
The second cause explains why twice the epochs took four times as long. To verify a statement, we tried its signer's key in every version of the accord, from the latest back. So a statement by a key that had since been replaced
failed once for each later amendment. Each distinct key is now tried once. We found this by reading, and did not time it. The cost still grows in proportion to the epochs, at about 1.5 ms each, since watches and
probe reports are not cached. The hour with five replicas has not been repeated.

**The rig hung on these machines at first.** Its namespace inherited `arp_ignore=1` from the host, so its router answered no ARP request. The first three starts were abandoned, and begun again with the same seeds.
The rig now clears that setting in its own namespace.

**Reading the changes found three things, all fixed.** The `lost-majority` scenario was meant to require the office's alarm, but an ordinary failed call had the same words.
The vaults' long simulation had been cut from 400 schedules to 240 to save time; all 400 pass. And rival openings could split the last room [while a replica was down](full-replicas.md).

## Were any tests eased?

Format version 2, the one way out and the defences against a lying replica changed many fault tests. A separate check read each change, and asked whether the test's limits,
timing, workload or seed had been eased. The long tests were read, and not run.

**One was eased after it failed.** `TestATapThatItsClientsSaturateCausesNoMissedReveal` began with 6,000 paced streams a second and three vaults, and the audit
[took minutes](one-way-out.md) on a very busy machine. It was rewritten twice, and its load is now requests for a model that does not exist. That tests the tap's share for openings, but no longer loads a vault.
The first form is back beside it, as `TestPacedStreamsThatSaturateATapAndItsVaultsCauseNoMissedReveal`.

These had become weaker, and were tightened:

| Test | What was lost | Now |
|---|---|---|
| `TestNoRevealIsMissedWhileNoTapCanOfferTheDraw`, in place of the one in which replicas kept a vault waiting | No opening waited at the replicas, and no proofs were lost | `TestNoRevealIsMissedWhileTheReplicasKeepATapWaiting` has both. It fails if replicas ignore that an opening waits |
| The quota tests | They moved from a replica to a tap, so nothing required the gauge behind the alert to rise. The wait of 200 ms was about what the lower byte rate needs for one message too many | Two run at a replica too, and the wait is 1 s. With the limit on memory removed, both cases of that test fail |
| The lanes' simulation | Its text was unchanged, but seals now use another cut, which only the schedules with four and six replicas ran | 40 schedules with three and five run it too. **The other 3,960 still do not** |
| The rules' simulation | It passed over a cut at a head that no tap signed, and a failure to read the closed lanes, even with no liar | Both fail it |
| The soak's check of checkpoints | A checkpoint was compared only with its bundle, which an epoch may never get | It is also compared with the roots that replicas report |
| `TestAssuranceFollowsTheVerdicts` | It took the delivered bytes and the unended answers from the output under test | Both are bounded by what the test sent |

These are as strict as before:

- **Only the keys, formats or roles changed:** the flood from stolen tap keys, the fair queue, the intruder, privacy and role tests, the amendment, parties, ghost, pool and watch tests, the probe templates, and the miscounting replica.
  `(n-1)/2` equals `n/2` for the sizes that ran before.
- **The planted bugs** that were rewritten each break the same rule. Two for the deadline's extension went with that mechanism, and three for lapses and held-up misses took their place.
- **The scenarios.** `deadline_lapses` stops service at 281 s, where `deadline_extension` allowed 331 s. Three `verdict-overdue` findings come a second later, since the checkers' time now starts when the epoch closes. `seal_cosign` only gained cases.
- **The rules' simulation** keeps its seeds, faults and limit of a minute, though a seed now gives another schedule. Replicas cosign one seal in each tick, where they cosigned all in every third.
- **The two tests of every cheat** skip only new kinds, each of which has its own test. The vault's test of a lane that it cannot repair keeps its fault and its outcome.
- **The undeclared profile.** The tap now refuses what used to be a mismatch, which the cluster's test and `test/link` require. The checker's test still requires the mismatch.
- **The engine that crashes or hangs** has the same faults, and now requires the ending in the receipt. The four tests that were tightened after format version 2 lost nothing by that.

These follow a change in the design, and so check less:

- What a client cancels, or the operator calls overload, no longer counts against a budget. `TestEachBudgetIsReportedOnceWhenItIsExceeded` and the test of a 429 changed to match.
- `forge` and `refit` end as `deadline-passed`, so the cluster's test cannot tell them from `withhold`. The relay's tests check the refusal itself.
- `TestCheatingCannotBeMisreadAsAPass` kills the gateways, because with the only tap dead no opening can leave. `TestTapsThatDieOrHangCauseNoMissedReveal` covers dead taps.

## The check of format version 2

The check was repeated after format version 2, the one way out and the defences against a lying replica.

**What the soak lacked.** Its faults seldom took taps away for a whole deadline, and never cut just the vaults off from them. It declared no volume, replaced a checker's key only in its fourteenth round,
checked nothing of P8, and saw a finding against a replica only when it exported the evidence. It now has `--relays`, `--volume`, the scenario `new-checker-keys`, and [checks of P8 and P9](../test/promises/README.md#checked-by-the-soak).
The new faults are drawn only on request, so the tests' seeds keep their schedules.

Both checks of P8 failed on bugs planted in throwaway builds: a tap that keeps the exchange's number, and a vault that opens a socket to a replica. Our first try at the second bug was not caught, because the product's own dialler refused the connection.

**The first runs** had virtual machines with 8 AMD EPYC cores and 32 GB, often two runs to a machine, at load averages of 10 to 75. Minutes are those of the rounds.

| Commit | Flags | Minutes | Faults | Exchanges | Challenges | Violations |
|---|---|---|---|---|---|---|
| 82af0b3 | `--seed 8101 --amend --heavy` | 11 | 282 | 65,183 | 5,155 | **2,831** |
| 82af0b3 | `--seed 8102 --replicas 4 --cheat --amend` | 11 | 240 | 65,203 | 5,366 | **2,969** |
| 82af0b3 | `--seed 8103 --replicas 6` | 11 | 242 | 69,925 | 5,746 | **3,206** |
| 82af0b3 | `--seed 8104 --replicas 4 --amend --scenarios all --heavy --storm 10s` | 11 | 117 | 65,585 | 5,800 | **3,250** |
| 4a28837 | `--seed 8105 --rate 30 --spare-vaults --deadline 5s`, and `--faults` with the five new kinds | 8 | 31 | 14,095 | 4,777 | 0 |
| 4a28837 | `--seed 8106 --rate 30 --replicas 4 --relays --spare-vaults --deadline 5s --scenarios new-checker-keys` | 9 | 118 | 16,303 | 5,292 | 0 |
| 4a28837 | `--seed 8107 --rate 30 --replicas 4 --relays --withhold --deadline 5s` | 9 | 143 | 14,794 | 4,130 | 0 |
| 688df7e | `--seed 8108 --replicas 6 --cheat --amend --scenarios all --heavy --storm 5s` | 8 | 77 | 44,826 | 4,355 | 0 |
| 688df7e | `--seed 8109 --replicas 6 --relays --spare-vaults --deadline 5s` | 10 | 223 | 56,013 | 4,950 | 0 |
| 688df7e | `--seed 8110 --relays --spare-vaults --deadline 5s --amend` | 10 | 183 | 56,383 | 4,341 | 0 |
| 688df7e | `--seed 8111 --replicas 4 --relays --amend --heavy` | 9 | 243 | 58,159 | 4,988 | 0 |
| 17e2860 | `--seed 8112 --rate 50 --volume 25 --amend` | 6 | 145 | 18,465 | 4,678 | 0 |

**The violations were the soak's mistake.** It required an opening to have its record's exchange number. But no hash covers that number, so a tap now sets it to 0, as the specification says.
The two changes had been made side by side, and met in a merge. The soak now requires the 0. All the violations were under the name *openings*. Only the first 1,000 of each run were written down, and all of those were this one,
so the rest could have hidden another fault of an opening. The later runs saw none.

**The last runs** were on `836a819`, each on a machine of its own. For ten minutes the first shared its machine with the runs of `slow-last-copy` [below](#a-planted-bug-that-the-new-seals-hid).

| Flags | Minutes | Faults | Exchanges | Challenges | Violations |
|---|---|---|---|---|---|
| `--seed 8201 --amend --heavy --relays` | 35 | 845 | 211,993 | 18,004 | 0 |
| `--seed 8202 --replicas 4 --cheat --amend --scenarios all --heavy` | 35 | 495 | 197,761 | 19,737 | 0 |
| `--seed 8203 --replicas 4 --relays --spare-vaults --deadline 5s --amend` | 35 | 687 | 203,725 | 17,280 | 0 |
| `--seed 8204 --replicas 6 --amend --relays` | 35 | 919 | 207,275 | 18,726 | 0 |

Every challenge of the three honest runs matched, and the cheating one had 3,573 mismatches. They passed 62 amendments, and no calm took longer than 11 s.

The same four were first started on `2c6f3e8`, and stopped after seven minutes, 635 faults and no violation, to move to the later version.

With a deadline of 5 s, taps that were away gave honest vaults findings of `reveals-overdue`, but never a miss. That is within P7's words, yet the finding names the vaults for a delay that was not theirs.
The soak accepts any miss under `--withhold`, so only its honest runs show that no miss is false. It checks the number of samples under `--volume`, but not that the taps keep to their quotas.

## What it does not show

- The hours ran at 100 requests a second, and thousands only for minutes. A fault at full load is tested elsewhere, and only one at a time.
- ext4 forgives some missing syncs, since one file's sync commits every earlier rename and creation. The lanes' simulation has a harsher disk.
- The second verifier replays nothing, so a match rests on the checkers. It does not check the evidence of concealment, for which no run gives grounds.
- Amendments are enacted in a calm, and only take effect in a storm. None changes a model, an address or the opening key.
- The scenarios have been soaked for under an hour in all on the last versions. No run takes a cluster through `tapseal loss`, or restores a majority from old copies.
- The hours' deadline is two minutes. A short one has been run for 35 minutes at most.
- Failing calls are those of `syscall`, on the data folder. Memory never runs out, and no read returns wrong bytes only once.
- No node is started while it is short of descriptors, or starved: one that exits stays down until the fault ends.
- A seed repeats the draws, but not the interleaving.

## A planted bug that the new seals hid

Once seals carried reports, `skip-catch-up` survived ten minutes and 33 rounds of `last-copy`. A replica now needs its ledger to report for a seal, and in that fault
a wiped replica cannot get the ledger either. So the ledger's guard covered for the missing catch-up, and the test no longer showed anything about the lanes.

`last-copy` is unchanged, and stays in the storms. The bug now runs under `slow-last-copy`, which is the same fault without the partition, and it also switches off the
copying in the background. Four runs of four caught it within two rounds. They caught it as P7, not P1: the wiped and the full replica agreed that a true receipt was missing,
while the seal still got the true head from the slow replica. The bug's file now names both promises. `ack-before-sync` still exercises the check of P1.

That change had a second check. It changes no other run's schedule. The sound product passed 13 rounds of `slow-last-copy`, so the fault alone causes no violation.
The bug was caught in the sixth round, on a busy machine. So the test can fail, and for the right reason, but **it shows less than the old one did**. The bug is now two bugs:
without the second, the first survived 10 rounds of the new fault. And no planted bug shows any more that the soak's check of P1 sees a record lost with a wiped disk.
Mistakes in catching up alone are left to the planted faults of the lanes' simulation.

## That bug moved to the simulation

`slow-last-copy` did not hold up. On a busy machine of 32 cores, `skip-catch-up` survived 32 rounds of it, so catching it was a matter of timing. The fault is deleted again.
The bug, in its original form, is now planted in the lanes' seeded simulation as "skip catching up", where the ledger cannot cover for it and the seeds are fixed.
What is lost is that the soak on real processes no longer has a planted bug in catching up. It still runs `last-copy` against the real code.

## A lying replica among the faults

Until now only the simulations had a liar and other faults at once. A separate check compared the promises with what the soak checks, and added
[`--liar`](../test/promises/README.md#with-a-lying-replica), `--up`, a check that no seal hides an exchange, and a test with a record that is lost with a wiped disk.

**The liar starts late.** One that hides or frames halts the audit at its first seal, so a run that began with it would check nothing. It is honest for a round,
and a halted cluster is replaced. Even so, such a cluster audits only a few epochs after the first lie. What it shows is that the halt destroys nothing.

**What counts as hidden.** Our first idea was that a record must be sealed within two epochs of the last one that was published. That is wrong, because seals can run ahead
of their cosignatures. The time in a seal is no use either, since the soak makes clocks jump. The check goes by cause and effect instead, as `hidden.go` explains, and is on in every run.

**The mode can fail.** In a throwaway build we planted a bug in `Seal.checkEntry`, so that replicas cosign a lane that is cut short and closed without a fence. Under `framing-replica` the soak refused
four bundles, in the first round with a lie. It also reported 1,457 violations of P6 and P9, but at least some of those only follow from the bundles that it had refused.
Our first version of that bug still required the fence. The replicas refused the seal for that reason, and the soak rightly reported nothing.

**The runs** shared a machine of 32 cores with other work, at load averages of 10 to 310. Each kept four to six cores busy. In brackets is what came after the first lie.

| Commit | Flags | Minutes | Faults | Exchanges | Challenges | Violations |
|---|---|---|---|---|---|---|
| f1f7b48 | `--seed 9101 --replicas 4 --liar hiding-replica` | 2 | 68 (32) | 10,335 | 401 (20) | 0 |
| f1f7b48 | `--seed 9111 --replicas 4 --liar miscounting-replica --cheat` | 4 | 84 (60) | 19,292 | 1,505 (1,126) | 0 |
| f791a00 | `--seed 9131 --amend --up=--policy=overdue=20s` | 5 | 116 | 26,918 | 2,324 | 0 |
| adce8fc | `--seed 9141 --replicas 4 --liar erasing-replica --cheat` | 4 | 88 (60) | 20,325 | 1,965 (1,536) | **139** |
| b82dfab | `--seed 3` | 4 | 84 | 20,461 | 1,530 | 0 |
| 3b9d9d1 | `--seed 5 --replicas 5 --cheat` | 5 | 119 | 29,490 | 2,506 | 0 |
| 8142567 | `--seed 9151 --replicas 4 --up=--accelerators=2 --up=--release-tick=100ms --up=--pace=100` | 2 | 39 | 9,284 | 2,312 | 0 |
| 895428e | `--seed 9141 --replicas 4 --liar erasing-replica --cheat` | 4 | 102 (74) | 22,466 | 2,231 (1,845) | **2** |
| 895428e | `--seed 9161 --replicas 6 --liar framing-replica` | 2 | 61 (26) | 9,414 | 445 (145) | 0 |

**One finding had two values.** The liar erased a finding, the coordinator made it again with another time and length, and replicas saved different versions. Readers flipped between them 22 times in two minutes.
Replicas now settle on one version. **That is not a whole fix:** in the later run two findings of an outage that had been listed were each replaced, once, by a version of the next epoch.
Their lanes and lengths were the same. The check is unchanged, so this mode still fails. No root, vote, verdict or count of verdicts changed or was lost in either run.

**The other 117 violations were the soak's mistake.** It required `epochs --replica replica-0`, which asks the liar alone, to know all that was known before. The liar can always tell too little.
Its answers must now only contradict nothing.

**An honest checker is called absent.** The liar erases one checker's votes, and that checker got 44 and 49 findings of `checker-absent`. The other two got none.
Such findings carry no evidence, and the soak does not judge them.

**With compute and a schedule,** the claim about compute was always unconfirmed, and 41 epochs of 47 had `unexplained-compute`. Twenty samples are too few to bound the share below its budget,
so give such a run `--samples 200`. The first try did not start, because the rig's folder had the name of a file that `up` now makes.

## The check of hedging, HTTPS and guarded fences

The check was repeated after findings with two signatures, guarded fences, hedged writes, shedding, TLS on the short path and saved transcripts.

**What the soak lacked.** It has nine vaults, so no gateway ever hedged. Its clients do not trust the certificate of `--up=--https`. Its load is too light to reach shedding, or the 1,024 open exchanges from which first transcripts are saved.
And none of its liars signs false findings or asks for fences. These were added for the runs below. **They are not in the repository,** so only the rows with nothing but flags can be repeated as they stand.

| Addition | What it does |
|---|---|
| More vaults | Three more faults strike three to five neighbours: a pause, a partition, and a pause followed by a loss of power. In half of the last kind the gateways die too, so that some blocks exist only in twins |
| HTTPS | Seven requests in eight use HTTP/1.1, and so can take the short path. The rest use HTTP/2 |
| False fences | Three times a second, replica-0's key asks each other replica to fence every tap's latest sealed lane and the next two |
| `slandering-replica` | A listed finding that has one of its figures is a violation |
| Lowered thresholds | A build in which `manyOpen` is 4, `protectedRate` and `standingAnswers` are 20, `targetQueue` is 2 and `leastLimit` is 1 |

**The runs** each had a virtual machine with 8 AMD EPYC cores and 32 GB, at load averages of about 20 to 45.

| Commit | Flags | Minutes | Faults | Exchanges | Challenges | Violations |
|---|---|---|---|---|---|---|
| 8cbe541 | `--seed 9401 --replicas 3 --cheat --amend` | 9 | 272 | 54,360 | 4,038 | 0 |
| 8cbe541 | `--seed 9411 --replicas 4 --amend --heavy`, 12 vaults, HTTPS † | 9 | 153 | 57,904 | 4,085 | 0 |
| 8cbe541 | `--seed 9421 --replicas 4 --samples 200 --up=--accelerators=2 --up=--release-tick=100ms --up=--pace=100`, HTTPS † | 10 | 80 | 60,140 | 80,030 | 0 |
| 8cbe541 | `--seed 9431 --replicas 4 --liar erasing-replica --cheat` | 9 | 170 | 51,886 | 5,906 | **2** |
| 8cbe541 | `--seed 9441 --replicas 4 --liar hiding-replica`, four clusters | 10 | 234 | 53,641 | 1,941 | 0 |
| 8cbe541 | `--seed 9451 --replicas 6 --liar framing-replica`, four clusters | 9 | 216 | 48,170 | 2,169 | 0 |
| 8cbe541, with lowered thresholds | `--seed 9461 --replicas 6 --relays --heavy --samples 60`, 12 vaults, HTTPS, false fences | 9 | 185 | 58,977 | 17,539 | 0 |
| 8cbe541 | `--seed 9471 --replicas 4 --rate 250 --up=--pace=3`, 18 vaults, HTTPS, up to 6,000 open requests | 9 | 184 | 137,272 | 4,815 | 0 |
| d2902d8 | `--seed 9481 --replicas 4`, `slandering-replica`, 12 vaults, HTTPS, false fences | 9 | 246 | 53,112 | 5,285 | **4** |
| d2902d8 | `--seed 9501 --replicas 4 --amend --heavy`, 12 vaults, HTTPS, false fences † | 2 | 64 | 9,554 | 812 | 0 |

† Stopped for lack of machine time, before the checks that end a run were through. The figures are those of its last whole round.

**The new paths were taken.** Seeds 9461, 9471 and 9481 hedged 896, 1,230 and 785 segments, and got 232,923 responses over TLS. In 9461 the taps shed 3,702 requests. In 9471 some gateway had 1,024 or more exchanges in 465 half-second readings.
Replicas answered 11,612 requests for false fences, and lanes ended about as often as in the other runs. The last fix to shedding was not exercised.

**The new fault can fail.** On `a1043ec`, seed 9302 ran only the loss of power, with 12 vaults, for three minutes. It hedged 451 segments, and all 11,295 challenges matched. With a reader that ignores twins, the same seed missed 47 reveals.

**A liar chose a finding's length.** In 9481 four findings of `seal-overdue` said `1h0m0s`, which is the slanderer's figure. Each followed a leap of all clocks by a day or more, so the finding itself was due. But an honest replica would have given the whole leap.
`fair.go` takes any length from the service limit up as fair, and the threat model had not said so. It does now. The code is unchanged, so the check would fail again.

**A finding still had two values.** In 9431, with the eraser, one finding of `seal-overdue` was replaced in the list, and another's evidence was rewritten. This is [the failure from before](#a-lying-replica-among-the-faults), and two signatures did not cure it.

**Punctual seals were called overdue.** In the same run all clocks had leapt, and faults then set two replicas' clocks far behind the others. From then on, about one epoch in five was "sealed only after 21h7m4s", which is one of those differences plus a few seconds.
A seal's date is the median of its reports, so it presumably moved with the majority that reported. These findings name the replicas, and the soak does not judge them.

**Two vaults said that confirmed data was lost.** In 9411 each logged 164 blocks, 0.1 to 0.2 s after the first tap came back from a loss of power to all nodes. No vault's disk had been damaged in that round. Both were ready within 17 s, and no reveal was missed.
The soak does not look for that line, and we read only this run's logs.

A false alarm that fits those logs has been reproduced. A vault keeps in memory how far it has pruned, so after a restart it raises no alarm until its peers have heard from a tap which epoch is settled. They believed the first answer.
But a replica with an empty disk reports epoch 0 as settled until it has verified the latest archived bundle, and a tap that has just started passes on what a majority has reached.
In 9411 two of the four replicas had been wiped, and all taps had restarted. Those replicas began to serve 0.22 and 0.08 s before the first alarm, when epoch 20 was already archived.
`TestNoLossIsReportedUntilTheSettledEpochHasReachedTheFrozenOne` restarts five vaults, of which four have pruned, beside a stand-in for such a tap. All four raised the alarm. That test has no twins, so the false alarm does not need hedging.
By our reading of the code, an original that never had a quorum gets no end mark, even if its twin does. So it counts as a torn write, unless two or more of its vaults are refilling.

A vault now waits for a seal that is at least as late as the last frozen epoch, which replicas read straight from the ledger. The test also checks that the alarm is raised if that seal does not cover the blocks.
Waiting for the last drawn epoch would hide a real loss until its reveals had been missed. Saving the pruned epoch on disk would be exact, but is a larger change, and has not been made.
So a brief false alarm remains possible for an epoch that is settled but not yet frozen. The logs name neither the 164 blocks nor the taps' answers, so that this was the cause in 9411 is an inference. The soak has not been run since the fix.

**Calms were longer.** In 9411 one took about 100 s, and epochs closed up to half a minute after their seals. In 9421, with 400 challenges an epoch, they took one to two minutes. Both machines were saturated, and we did not find out whether anything else was the cause.

### The tests that had changed

Every change to an existing test from `7ca326a` to `67d8243` was read. No time limit or seed was changed.

| Test | Judgement |
|---|---|
| The HTTP server's tests, and the key rotation | Stricter. More run over TLS, and the rotation now meets a stopped tap |
| The quoted lines in `rules/planted_test.go` and `close-without-fencing.patch` | The same bugs |
| `drawFirstCredit` in `test/link` | As strict. It skips only epochs with no samples, as before |
| The console by keyboard | The same assertions, after 120 requests where there were 8. Nothing promises that 8 outweigh the probes |
| The slander tests | Every list is still searched for lies. A list may now be incomplete for a while, where that used to fail at once |
| The length of rounds | Still exact, with the figures of the new rule |
| `TestALateRequestDoesNotKeepTheFilesBeforeIt` | The same bound. It now waits for every vault first, so it no longer covers one that lags, which may keep the burst's file for longer |
| `longtest.LimitUnderRace` | No test's own load or limits change. But four packages run fewer tests at once under the race detector, and so meet fewer stalls |
| `vaulttest.Ring` | Hedging is off unless a test asks for it, so the older tests of wide rings do not run as a gateway now does |
| `harness.InstallPackages` | It skips without npm's registry, except in CI |
| The lanes' `cluster_test.go` and `liar_test.go` | The older checks are unchanged. A replica that answers between incarnations is what `service.Append` does, and only the test of false fences models it |

That last model is incomplete. `TestSimulationWithALiarThatFences` runs seeds 0 to 199, and of the next 578, **seed 480 fails**: the tap gives up its lane. The taps' first streams are opened before `fencing` is set, so they still die with an incarnation, which real ones do not.
With those streams tied to the host too, seeds 0 to 1,199 pass. So the fault is the test's. That part of the model has [since been removed](old-disks.md#a-liars-numbers).

## The check after the work on speed

This ran on 002a0fd2. The only later change to the product is in how a reader measures the coverage timeline. It had 14 busy AMD EPYC cores of a virtual machine, and clusters of four replicas and four links, over HTTPS.
Half of the requests used HTTP/2, and three in five were streamed. The checker's own verifier, which is not in the repository, checked every bundle and draw, each answer's last receipt, and about a tenth of the texts.
The faults were kills, pauses, partitions, hung disks, losses of power, and empty and old disks.

| Run | Faults | Requests | Challenges |
|---|---|---|---|
| Two storms, flat out. Of 3,400 requests a second offered, a median of 2,200 and of 1,000 were answered | 94 | 512,078 | 16,638 |
| Two storms, at 50 tokens a second. One had long prompts, and the other twelve vaults | 120 | 57,410 | 5,774 |
| Taps and vaults fail during reveals, with a deadline of 10 s | 18 | 13,713 | 3,800 |
| Replicas lag, or lose their disks two at a time | 28 | 51,274 | 1,402 |
| Each vault in turn loses its data, under long streams | 12 | 2,222 | 1,940 |
| Checkers, the office, replicas and a tap are away in turn | 7 | 9,161 | 1,780 |

**No promise was broken, and every challenge matched.** The long outages of a tap, of all taps, of the office and of the checkers each got a finding. None blamed a party that had not failed.
With every replica put back to an old copy, the verifier did report lost records and changed roots.

Three passes on slightly earlier commits had over 63,000 challenges, and all matched. In one, a request got 408 although its client was not slow on purpose. A tap's own pause or backlog can use up the time allowed for an upload.

This check had no liar, no cheat, no wrong clock, no firewall and no release schedule, and only one amendment. No run lasted over four minutes. These larger checks are of older versions:

- The explorer's [hundred thousand faults](explorer.md#a-hundred-thousand-faults), on 4de5ba4, lost nothing and accused nobody.
- Ten [soaks](promise-check.md#the-check-of-hedging-https-and-guarded-fences), four of them with a lying replica, saw no wrong answer, but some wrong findings. Findings have since been redesigned.
  A vault can still raise a brief false alarm of lost data after every node has lost power.
- After 52 minutes and over 1,200 epochs, `tapseal standing` once [stopped answering](promise-check.md#the-check-of-format-version-1) within 30 s.
  It now [reads only its period](reading-a-period.md), and [an hour has since passed](long-runs.md).

## The check of facts and certificates

This check covered commits e5704e2d to d437fc05, on 9 to 14 saturated AMD EPYC cores of a virtual machine. Each cluster was real processes: four replicas, HTTPS, and the default deadline of 10 s.
Three requests in five were streamed. A verifier that is not in the repository recomputed every bundle and draw, and held each answer's first and last receipt against its text and its epoch.
The faults were kills, pauses, partitions, losses of power, and hung, full, empty and old disks. Most were timed to a seal, a draw, a settlement or an archiving.

| What failed | Runs | Faults | Requests | Challenges |
|---|---|---|---|---|
| One to four replicas. Two at once lost their disks | 4 | 139 | 117,394 | 5,207 |
| Vaults, taps and gateways | 4 | 181 | 89,989 | 5,135 |
| Checkers or the office, for 20 s, while replicas and vaults lost their disks | 3 | 179 | 11,152 | 3,794 |
| Two checkers and then the office, for over a minute each, and replicas | 3 | 42 | 7,068 | 5,836 |
| Everything, with new keys and policies | 4 | 350 | 91,506 | 5,564 |
| All but vaults, during 12 changes of weights, each with an alias | 3 | 175 | 11,429 | 3,759 |
| A replica lied in five ways, and the operator cheated on 20% of answers | 3 | 163 | 10,859 | 4,502 |

**No promise was broken.** Every challenge of an honest operator matched. The cheat failed 19.7% of its challenges in spite of the liar, and `tapseal explain` found all 76 that it was asked about, although vaults had been killed.
New weights never answered before their epoch, and old ones at most one epoch late. With every replica put back to an old copy, the verifier did report lost records, changed roots and reversed verdicts.

Three runs had four links and 375 to 500 requests a second, and the rest two links and about 15. A first trial, with four links in each of four clusters on nine cores, was abandoned: it starved, and taps kept refusing because they could not relay the audit.

This check had no firewall, so it says nothing of P8. It had no wrong clock, hostile client, lying checker, real engine, compute claim, release schedule or sixth replica, and no run lasted over six minutes.
The liar told only the lab's lies. Of P10 it checked only that the standing named the unchecked claims, and hid no known outage, request or cheat. The proofs of the draws were left to `tapseal verify`.

### Repeated after the last fixes

The same eight runs were repeated on 5536cf6f, b66abd73 and e8f03dcf, each time with about 395 faults, 24,500 requests and 10,000 challenges. Every honest challenge matched, and the control was caught.

The first two had no violation. **The last reported one:** that a finding had changed. It was an outage of one lane, whose date moved 419 ms earlier after two of the replicas had been restarted. Its cause, subject and epoch stayed the same.
[The specification](../docs/spec/findings.md#how-a-reader-derives-them) allows that, since a date can only get earlier as measurements arrive, and this checker demands the very same date. We changed neither, and did not run it again.
