# A vault that holds an hour

At the Accord's load, each of 27 vaults ends an epoch with 19 million shards in some 330 files. The first real hour's reveal stalled serving for 30 s
([scale.md](scale.md)). Loading one index at a time hid that, and made the reveal slower. This is the cure, and what else turned out to grow with the epoch.

## Reproducing it on one machine

`BenchmarkTheEndOfAnHour` fills one vault with an hour of shards, holds it to two threads, and empties the kernel's cache before each phase. It appends a round every
8 ms throughout, and times each from when it was due. The 26 peers answer from the same store, so the vault both sends and receives inventories as a real one does.

    go test ./internal/operator/vault -run '^$' -bench EndOfAnHour -benchtime 1x -cpu 2

Twenty gigabytes did not fit, so there are two cases of about 4 GB. One has the hour's files and indexes, with shards of 200 bytes. The other has shards of the real size,
for 11 minutes (`-hour 11m -hour.shard 1100`). The machine was a 32-core Xeon VM at 2.3 GHz, **busy with other work on the same cores and the same virtual disk**. Cores
and durations repeat well. A p99 often shows only the neighbours, so the p90 is given too. Ranges are over two to five runs. "Before" already loads one index at a time.

| | Cores | The hour: p90 and p99 of appends, ms | Cores | Real shards: p90 and p99 |
|---|---|---|---|---|
| At rest, before | 0.26-0.27 | 2.4-3.7 and 11-24 | 0.19-0.21 | 2.0-2.5 and 15-16 |
| **At rest, after** | 0.09-0.12 | 1.6-5.3 and 2-26 | 0.10-0.12 | 1.8-4.0 and 4-27 |
| Reveal, before: 16 to 22 s | 1.2-1.4 | 11-12 and 34-39 | 1.3 | 18-20 and 50-60 |
| Reveal, new index, flat out: 6 s | 1.0 | 13 and 24-27 | | |
| **Reveal, new index, spread: 18 s** | 0.37-0.46 | 1.6-3.4 and 7-15 | 0.43-0.54 | 2.3-4.7 and 10-48 |
| Dropping 3.3 GB, before: 1 s | 0.28-0.35 | 6-9 and 20-30 | 0.24 | 21-26 and 29-38 |
| **Dropping it in steps: 15 s** | 0.12 | 1.7-3.7 and 6-15 | 0.12-0.13 | 1.9-4.8 and 6-15 |
| **Serving a neighbour's repair** | 0.21-0.23 | 1.5-2.7 and 3-8 | 0.38-0.42 | 1.7-4.2 and 6-14 |

These are one vault's times. A write waits for seven of nine, so a vault that stalls alone is not felt. What hurts is whatever all vaults do at once: a reveal, and a prune.

## Finding a segment

| Option | |
|---|---|
| Keep every index in memory | On paper. At 12 bytes a shard, and more for each segment, it is hundreds of megabytes to collect garbage around |
| Ask only the vaults that hold the segment | On paper, and what we first meant to do. Nobody records which they are, and the nine that do would still load whole indexes |
| **Cut indexes into sections, and read one in place** | Chosen |

A section is what one file holds of the segments that start in one run of 1,024 blocks of one track. Its name follows from a segment's, and a map in memory gives the files
that have it. So a lookup reads a few kilobytes whatever the store's size, and asking all 27 vaults is cheap enough to keep: no hint can be wrong, and no honest operator be
accused for it. Going by each file's first and last segment would not have done. A vault under repair puts old segments among new ones, and every such file then spans the hour.

Sections are not compressed. On a quiet paced cluster that took indexes from 0.014 to 0.021 of the text.

Two things were wrong at first. We expected the index alone to settle it, but flat out the p90 was no better: the reveal just ended sooner. What remains is the shards themselves, about a hundred
cold reads on each of nine vaults for a segment of frames. So a draw is now spread over 6 ms for each sample, between 3 and 20 s, and at most a third of the epoch or the deadline. With 27 vaults, one of them dead,
and a one-minute epoch, the last of 3,000 verdicts came 20 s after the seal. And we removed all caching, since a large epoch's samples share nothing. A small epoch's share everything, and decoding
the same sections was then 37% of a vault's time. The last 8,192 holdings read are remembered.

Reads and repair each once kept sections of their own as well. With only the one cache, the benchmark above (`-hour 10m`, side by side, twice) takes 0.37-0.38 cores for the reveal, against 0.37, and
0.19-0.20 for a neighbour's repair, against 0.19. A wiped vault refilled at 28-40 MB/s, against 25-43, in ten runs each of `BenchmarkHealthy/6` in `experiments/retentioncodes`. Its median CPU was 70 ms/MB against 65,
on a machine so busy that runs ranged from 56 to 76; in profiles, looking up sections took 0.27 s in four repairs, against 0.17.

## What else grew, or came in bursts

All of these were found by reading, and measured only together, in the table's first two rows.

| It was | It is |
|---|---|
| Twice a second, every vault asked every other for all that its newest file held, which was listed under the lock that appends take | The cursor has an offset, so only new shards are listed, and only to the 16 vaults that can share a stripe |
| Each listed segment was looked for in every file | One lookup in a map |
| Four times a second, pruning went over every track of every file, under that lock | A finished file is judged once an epoch, outside it |
| Scrubbing read 64 MiB in one gulp, into a new buffer | It reads 256 KiB at a time, at the same 8 MiB/s, with no reading ahead |
| Every 2 s of a reveal, every vault verified the signature of every reveal so far | Each is verified once. The benchmark has no ledger, and does not show this |

The collector was a suspect and is not guilty: at the hour's end the benchmark's whole heap is 35 MB, and is marked in 10 to 30 ms beside the appends.

**Dropping an epoch** does stall syncs, as the table shows. Beside a loop of 40 KB syncs with a p99 of 5 ms, unlinking one 64 MiB file every quarter second gave 11 ms twice, and cutting each down by 4 MiB at a time
gave 9 and 4. So a file is unlinked and then shrunk in steps, at about 200 MB/s: an hour's 18 GB take a minute and a half. That may be what caused the one second at 392 ms in the earlier reproduction. We did not see one again, and cannot say. A small store now [goes more slowly still](tail.md).

## Repair

A busy link ends a segment of requests every tenth of a second, so a vault's part of one is some 20 KB. Repair asked all 27 vaults for each. Now it asks for up to 16 segments at once, from six
of the vaults that should hold them, and turns to all the rest only if those fall short or take half a second. It is held to 24 MiB/s, which by arithmetic refills half an hour's 9 GB in six minutes.

| One wiped vault, on the busy machine | MB/s | Its CPU, ms/MB | Its peers' CPU, ms/MB |
|---|---|---|---|
| Of 27, before | 2.4-3.0 | 94-103 | 408-467 |
| **Of 27, after** | 7.3-8.8 | 31-34 | 108-132 |
| Of 9, while serving, before | 11 | 66-73 | 160-177 |
| **Of 9, while serving, after** | 19-25 | 23 | 48-53 |

The peers' figures include their other work. With cores to spare, the mean wait for the vaults was 1.7 ms at rest and 1.7 to 1.9 ms during repair, at 600 requests a second.
**With none to spare, repair does hurt**, and more than it did when it was slower: 4 ms became 8 or 9, against 6 before. In `BenchmarkServingDuringRepair`, at load averages over 200, the median request took
nearly three times as long during repair. Vaults need the idle half that [the sizing guide](runs-on-many-machines.md#sizing) asks for.

## A probe that kept a burst

One run in twenty of `TestEveryRecordMatchesThroughFaults` left just over half of the bytes after pruning. We could not make it happen again, but found a way that it can. A probe that came a second after the traffic
joined its last segments, or raised their end marks' limits, and if it was open at the cut it kept their files. Old segments now end before a new exchange joins them, and an end mark names the highest exchange that was
in a frame. `TestALateRequestDoesNotKeepTheFilesBeforeIt` fails without that.
