# A million epochs

**The problem.** Ten years of five-minute epochs are a million. After 3,032 a replica took 11 s to restart, and `standing` took 9 s for the last ten seconds.

| What grew | Now |
|---|---|
| Each replica kept every epoch's two certificates and probe reports in memory, and rewrote them all at each start | In chapters |
| After a restart, each replica listed all its facts to the others | A hash stands for each chapter |
| Each bundle was a file, which a start opened and synced. One message listed them all | In one more file for each chapter |
| A reader loaded its whole cache | The cache is in the same kind of file |
| A reader read timesheets back from the present, and a dossier held them all | Replicas find the timesheet of a date. The epochs between the period and the present are omitted |
| A reader listed every summary, to name violations outside its period | A chapter's note says which of its epochs failed |
| The office rebuilt the epoch log at each start | Its leaves are on disk |

## Options

Only the last was built. The others were weighed on paper.

| Option | Judgement |
|---|---|
| An embedded database under the store | It would go round the file layer and its injected faults, and replicas would still list everything to each other |
| Put the reports in the bundle, or certify each chapter | A report can come late, and a lying proposer could leave out one that shows a bypass |
| A file for each epoch | A million files, each with its own sync when a disk is refilled |
| **Each replica files 256 epochs at a time, by itself** | Chosen. It needs no agreement, and no replica knows less than before |

A listing names each chapter by a hash of its reports' keys and versions. Certificates are left out of that, since two sound ones can have different signers. A replica whose own hash differs fetches the facts, and verifies them like any others, before its cursor moves. So the rules for reading, writing and starting are unchanged.

A note stays in memory for each chapter, which is 3,900 in ten years.

## What we nearly missed

- **Replacing every disk in turn.** A new replica need not have terabytes of old bundles before it counts. But four quick replacements would then lose them. So it first copies those that fewer than a majority hold, as with blobs.
- **Clocks that were set back.** A much later epoch may show a past period's dates, which leaves that period unconfirmed. So replicas also find the last such epoch, and refuse to testify to an omission of it.
- **The order of reports.** The judge takes a checker's last report in an epoch for its latest. The first version sorted them by key.
- **The explorer's runs have about nine epochs.** With chapters of four it hardly reached one, so simulated replicas have chapters of two.

**The price.** Memory used to mend a running replica's facts. An old epoch is now mended only from another replica, so damage to the same epoch on all of them is a loss, which they report. The scrub reads 32 epochs or 16 MiB a second, so a million small ones take nine hours.

**An epoch that every replica has lost** [once kept out every new replica](bugs/lost-epoch-keeps-replicas-out.md), since certificates are saved only in order.

| Option | Judgement |
|---|---|
| Note the hole in the chapter's hash | The file's name would change, so a backup could no longer be put back |
| Let the new replica make its own note, with the lost epochs as failed | It would then refuse every list of failed epochs, which `standing` needs for any period. Not marking them could hide a violation |
| **Take the note that two others have alike, and every epoch that any has left** | Chosen. The new replica ends as its peers are: it refuses the lost epochs, reports them, and mends them if a copy turns up |

It first needs as many answers as a lost disk does, each with proof of the loss, so neither a liar nor a read error can make it skip an epoch. A lost epoch's bundle is copied on two replicas' word too.
Two things lay in the skipped slots, and we nearly missed both. Findings' dates are now saved out of order. And a lane that a lost epoch closed would have looked open and empty, so that an old receipt accused its tap.

## Figures

    TAPSEAL_LONG=1 go test ./internal/replica -run AMillion -v -timeout 1h

That writes a signed past with the product's writers, and runs the real programs on it: four replicas and one link, on four cores of a very busy VM. The past has no traffic, samples or findings. Its files were in the page cache. Each range is three runs.

| | 5,000 epochs | 1,000,000 epochs |
|---|---|---|
| A killed replica is ready again | 0.48 to 0.69 s | 0.48 s |
| An idle replica, in one run | 0.05 cores, 111 MiB | 0.05 cores, 101 MiB |
| A killed office is ready to draw | 0.14 to 0.15 s | 0.08 to 0.15 s |
| `standing` for ten minutes at the start, the middle or the end, with no cache | 0.11 to 0.13 s | 0.16 to 0.19 s |
| `standing --last 1h` | 0.12 s | 0.16 to 0.17 s |

These are from 10,000 such epochs, first with filing turned off, which leaves them as earlier releases did.

| | |
|---|---|
| A restart, with filing off | 5.9 to 7.4 s |
| Filing them all, while running | 9 s |
| A restart after that | 0.4 to 0.6 s |
| An empty replica is ready, and then has every bundle | 14 s, and 9 s more |
| The console has read everything: with no cache, and after a restart | 39 s, and 8 s |
| It serves a checkpoint, after a restart | 0.1 s |
| The idle office | 0.02 cores, 190 MiB |

## What still grows

- **The console and the register hold every epoch in memory,** since they judge the whole life. The console reads the newest first, and the rest in the background. It [no longer goes stale](bugs/console-sticks-after-replicas-restart.md) while one or two replicas list everything again. See below.
- **A replica parses every incident** for a new reader, though [it lists only those that the period needs](bugs/short-period-reads-every-finding.md). Those grow with outages and not with epochs.
- **An empty replica verifies every certificate,** and an office that has lost its disk every root, before either is ready.
- **The office's archive** lists its whole folder in each pass.

## A standing by chapters, which failed

Measured on `test/age`'s history, with 16 links and two samples an epoch. Times are of the processor, and include the mock replicas.

| Epochs | A reading holds | Reading back after a restart | Judging the whole life |
|---|---|---|---|
| 1,000 | 3.8 MB | 1.5 s | 0.1 s |
| 8,760 | 34 MB | 12 s | 0.1 s |

Of each epoch's 3.9 kB, the count takes 1.0, the probe reports 1.0, the links' shares 0.9, the cosignatures 0.8 and the timesheet 0.2. No part is large enough for trimming to matter.

We built a prototype that judges coverage 50 epochs at a time, from what each chapter needs, and keeps only the worst state. That would need constant memory. We compared it with the present standing on 800 random histories of 400 epochs.

| The histories had | It held, and must not | It was unconfirmed, and should hold |
|---|---|---|
| Frequent short gaps | 25 of 200 | 4 |
| Answers that broke off | 119 | 0 |
| Two absent checkers | 20 | 0 |
| One short outage | 0 | 138 |

Budgets run across chapters, and an outage is outlived only by what follows it. So each rule would need its own running state, and the bounds their sorted epochs, in every reader at once, with old dossiers' figures unchanged. That is a rewrite of package `standing`, and is not done. A window would leave the whole life unconfirmed.

## Smaller designs, on paper

None was built, since none both bounds memory and keeps every figure.

| Design | Why not |
|---|---|
| Keep today's rules, and page the epochs in from the cache | The console judges the whole life every second, and the rules make about twenty passes. By the table above, judging a year of five-minute epochs already takes over a second from memory |
| Keep only eventful epochs, and sums of the rest | `unprobedStretches`, `lostTime` and `ProbesIn` carry state through quiet epochs too. And a real site has events often |
| Drop an old epoch's cosignatures and shares | It saves under half, and still grows |
| Keep only the last two months, and read older periods on demand | The whole life, which is the default period, would need them all again |

What would work is a running state for each rule, over the epochs before the last two months. These are the parts that make it large.

- **The bounds.** `assure` needs the most thinly sampled epochs, and `leastBad` the most densely sampled, as many as the failures allow. A new failure raises that number, so the state must be made again from the cache.
- **Old epochs change.** A late vote, a late probe report or a mended hole also means making it again.
- **The cache lacks timesheets and probe reports.** Without them an old period's page would wait for the replicas.
- **The console reads backwards,** and a running state goes forwards.
- **The register's keeper** reads its file whole, and a site that has left is judged from all its epochs.
- **Five readers list epochs themselves:** the findings, the cases' items, the epochs' page, the breakdown's steps, and the report's annex.

## Why the running state is still not built

A second design on paper found that it would not bound the peak. The report's default period is the whole life, and its annex lists every epoch. An old period's pages would have to be read again, at 1.4 ms an epoch, which is 12 s for a month of five-minute epochs. They come at once today.
So the annex and that default must change first. Until then a site of 16 links costs each reader 3.9 kB an epoch: 34 MB a year with hourly epochs, and 410 MB with five-minute ones. We estimate 1,500 changed lines, in about 15 rules that decide the standing.
