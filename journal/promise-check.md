# Checking the promises from outside

**The problem.** Every package had tests by someone who knew how it worked, and so shared its assumptions. Nothing had put
all roles under overlapping faults at once, or checked the evidence with anything but the code that made it.
[docs/promises.md](../docs/promises.md) lists the promises, the checks and the faults. This is why they are as they are, and what they found.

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
`TestAVaultLooksForTheSealOfALaneThatItCannotRepair` fails without the fix.

**The formats document was enough, but not exact.** The second verifier passed every vector at its first run. It had to guess at
eight things, which the document now states: the names of the accord's tables; two limits on tokens in one request; spare bits in a
receipt's base64; the type of a checkpoint's signatures; a repeated cosignature, where it guessed wrong; the draw of an empty epoch;
when a bundle has no previous seal; and how reason 6 relates to a missed reveal. The meaning of `due` was also missing.

**Terms that a TOML library had edited were refused.** `version = 1` was understood only as a file's first line, and the library sorted the keys.
The amendments' own tests edit terms through the product's types. `TestTheVersionNeedNotBeTheFirstLine` fails without the fix.

**One false alarm, from the rig.** It fills a disk with a file, and did not sync that file's removal. A power loss brought the file back,
so the fault never ended. Service resumed two seconds after the file was removed by hand. That did show a price of the start-up rule:
once every replica has restarted, one full disk out of five stops service until room is made.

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
| **9ef9749** | `--seed 101 --replicas 3 --amend` | 60 | 1,607 | 353,169 | 29,761 | **0** |
| **9ef9749** | `--seed 102 --replicas 5 --cheat --amend` | 60 | 1,735 | 359,252 | 29,739 | **0** |

The last two hours came after the last change to the product, with new seeds. They checked 10.4 million receipts, opened every opening, and passed 52 amendments.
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

## What it does not show

- The hours ran at 100 requests a second, and thousands only for minutes. A fault at full load is tested elsewhere, and only one at a time.
- ext4 forgives some missing syncs, since one file's sync commits every earlier rename and creation. The lanes' simulation has a harsher disk.
- The second verifier replays nothing, so a match rests on the checkers. It does not check the evidence of concealment, for which no run gives grounds.
- Amendments are enacted in a calm, and only take effect in a storm. None changes a model, an address or the opening key.
- Its deadline is two minutes, or else misses are expected. So it cannot see an honest operator miss a short deadline through overload.
- A seed repeats the draws, but not the interleaving.
