# Retention: a 6+3 code at write

Text that an honest operator loses looks exactly like cheating, so it must be safe before it is released. An hour at the
reference load is 144 million exchanges and 0.8 TB, of which 3,000 exchanges are ever read. The store is therefore built for
writing. It must survive lost disks, add little to each request, and take at most 0.75 of the raw text.

All figures are from a 32-core Xeon VM at 2.3 GHz with one virtual disk under all the vaults. **It was badly overloaded
throughout** (load average 50 to 250). Sizes are exact; times show only which of two things is larger, and not always that.

## Coding at write, or three copies

Both are built. `experiments/retentioncodes` runs the real writer and nine real vaults in one process, with TLS and syncs, and four
connections that each cut a frame every 2 ms (`go test ./retentioncodes -bench . -benchtime 1x`). A write is confirmed when it can lose
one more vault: at two of three copies, or at one shard more than the data. Each shard crosses the network once, so bytes sent are bytes
stored. Ranges are over two runs; the 40,000/s column is one.

| Data + parity | Stored / text | p50 to confirm, ms | p50 with one vault down and one 50-100 ms late | CPU, µs a request at 10,000/s | at 40,000/s | Repair, MB/s | Repair, CPU ms/MB |
|---|---|---|---|---|---|---|---|
| three copies | 1.20 | 2.0-2.6 | 77-81 | 286-396 | 138 | 192-279 | 17-23 |
| 4+2 | 0.61 | 3.0-3.9 | 76-77 | 339-495 | 143 | 37-40 | 62-72 |
| 7+2 | 0.53 | 4.5-6.5 | 76-77 | 337-507 | 164 | 23-25 | 132-163 |
| 3+3 | 0.81 | 2.5-3.2 | 2.1-2.6 | 409-428 | 156 | 61-68 | 54-65 |
| **6+3** | **0.62** | 3.1-3.7 | **3.3-4.4** | 462-468 | 155 | 24-30 | 128-141 |
| 5+4 | 0.73 | 2.7-2.8 | 2.6-5.1 | 450-531 | 163 | 28-43 | 102-137 |

p99 lay between 11 and 52 ms for every row, in no order: that was the machine.

Three copies win on time: about a millisecond sooner, a little less CPU, and a lost disk is back about four times as fast (eight times the
rate, twice the bytes). They lose on the one hard limit, by taking 1.2 times the text, and on the network by as much.

Coding the copies later brings the size down, and is built too (`-bench LaterCoding`): the vault with a segment's first copy reads it
from its own disk and sends it out as one 6+3 stripe. One run of each, side by side, at 10,000 requests/s:

| | Sent / text | Stored / text, in the end | CPU, µs a request: write + recode | p50 to confirm, ms | Repair, MB/s |
|---|---|---|---|---|---|
| **6+3 at write** | **0.62** | 0.62 | **255** | 17 | 5 |
| three copies, coded later | 1.83 | 0.61 | 234 + 60 | 7 | 10 |
| the same, compressed afresh | 1.78 | 0.56 | 259 + 212 | 6 | 10 |

The last two columns are mostly the machine, whose load was falling; the first table is the better guide to latency. Later coding sends and
writes three times the bytes to save a hundredth of the text, or six hundredths for nearly twice the CPU, and holds 1.2 until it has run. And the
experiment leaves out the hard part: vaults would have to agree on when the copies may go. Coding at write needs no agreement at all.

The fourth column chose the shape. With two parity shards, a vault that is down leaves none to spare, and every request waits for the
slowest of the rest. Three copies have the same flaw. (With more vaults than a stripe is wide, new segments avoid a dead vault; the test
leaves no such room.) So three parity shards: one for the loss that a confirmed write must survive, one for a vault that is down, one for a vault that is
slow. Of those shapes 3+3 is too large, and 5+4 leaves no margin under 0.75. Fewer than nine vaults get fewer data shards, and take more
space. More than nine share stripes of nine, so capacity grows with them.

## Compression

The code multiplies by 1.5, so text and metadata must shrink to half. Prompts alone, in blocks of five:

| | Size / text | CPU, µs a request |
|---|---|---|
| Huffman only | 0.54 | 16 |
| S2 | 0.58 | 27 |
| S2, then Huffman | 0.48 | 33 |
| zstd fastest, each block alone | 0.39 | 51 |
| **zstd fastest, 1 MiB of history** | **0.34** | 44 |
| the same with 256 KiB; with 4 MiB | 0.343; 0.334 | 44; 43 |
| zstd default, 1 MiB | 0.30 | 56 |

Answers, salts and metadata add about 0.06 to that, so nothing cheaper than zstd fits. A segment is one zstd stream, flushed at each block:
history makes it smaller and faster too, and a frame of three tokens still finds its words.

On running processes, as `du` counts, the reference load took 0.60 of its text at 8,000 requests/s, and paced at 20 tokens/s it took 0.88 at 800,
both before the next section's changes. Prompts of random bytes take 1.46, and of random base64 1.17 (in the experiment).

Pieces are stored as columns, since a one-token piece has more metadata than text. At a real model's pace a quiet link made frames of twenty
tokens, and took 1.92 times its text; now a frame that neither begins nor ends an answer may wait 10 ms to reach 96.

## A quiet cluster

At 200 requests/s over four links, which is what `tapseal load` sends by default, both limits were missed. Nearly every request has stripes of its own
there, and paced it has six. Decoding every file of a ten-second run showed where the bytes went, as shares of the text:

| | Unpaced | Paced |
|---|---|---|
| Prompts, compressed and coded | 0.471 | 0.470 |
| Answers and their metadata, likewise | 0.155 | 0.296, of which hashes and saved transcripts 0.08 |
| Shards' headers, 22 bytes nine times a stripe | 0.069 | 0.237 |
| Nonces, tags and padding | 0.016 | 0.053 |
| Indexes | 0.016 | 0.046 |
| The unused ends of files' last blocks | 0.017 | 0.027 |
| All, with folders | 0.76 | 1.15 |
| **After the changes below**, two runs | **0.63, 0.63** | **0.79, 0.87** |

- **A tiny shard leans on an earlier header** in its file, and keeps 8 bytes. One checksum still runs from gateway to reader. The price is
  that a damaged header takes up to 63 more shards with it, about what one bad sector does. Shards of 1 KiB or more are stored as they were.
- **A gateway below 4 MB of text a second compresses harder**, with zstd's default level: 0.047 less for prompts. The next level would
  save only 0.01 more. A busy gateway still uses the fastest.
- **Segments promise a limit 1,024 exchanges ahead**, not 32. The low promise ended a quiet link's segments early, and each new one saves every open stream's transcript.
- **Indexes were compressed.** They no longer are, which [costs 0.007](full-vault.md#finding-a-segment).

Counted nonces would save 0.02 when paced, which is not worth the risk of ever repeating one. The paced figure depends on the machine, which makes
more and smaller frames the less busy it is: the two runs were at load averages of about 400 and 110. There is still a floor. A lone paced stream pays
for a stripe with every token, some 4 KB a second. `TAPSEAL_LONG=1 go test -run AQuietCluster ./test/retention` holds the limits at 200/s.

The paced figure has since risen to 0.94, of a limit of 1, so we asked whether luck could take it over. It follows the number of frames, and a busy
machine makes fewer:

| Paced, 200 requests/s | Size / text | Syncs, all vaults |
|---|---|---|
| The test five times running, while the load average went from 12 to 100 | 0.941 to 0.945 | |
| At a raised priority: on disk; with the files in memory | 0.935; 0.928 | 122,000 in memory |
| Four clusters at once, at a load average over 100: on disk; in memory; on two cores | 0.872; 0.833; 0.892 | 77,000; 78,000; 91,000 |
| The fourth, whose vaults each paused for a second, and rebuilt nothing twice | 0.878 | 78,000 |

Even with syncs that cost nothing it gets no higher, because timers then set the number of frames: a thin one waits 10 ms. In that run one vault held 553 KB for
prompts, 517 KB for frames and 59 KB of indexes, and a frame's shard averaged 29 bytes and 8 of header. So the margin is small but steady, and nothing was changed.
What would use it up is a shorter wait for thin frames, or weaker compression.

## Finding an exchange with no index of them

A record names a connection and a frame, and frames are stored under their numbers. An exchange's first piece in each segment says where its
previous piece is, or its request; if there was a previous piece, it also carries the running hashes, so that a frame's leaves need no earlier
segment of frames. Requests lie in a track of their own, or following one long stream would read everybody's prompts. A reader asks every vault
and uses the first that suffice, so it need not know where a segment went.

`TAPSEAL_LONG=1 go test -run RevealCost ./internal/operator/vault`, with small exchanges so that they fit the disk:

| Exchanges retained | On disk | 3,000 openings | Live heap, nine vaults and a gateway |
|---|---|---|---|
| 1 million | 188 MB | 13.8 s | 56 MB |
| 10 million | 1,883 MB | 13.2 s | 74 MB |

Memory is not quite constant: it holds a few hundred bytes for each track in each file, and a large store's files are 64 MiB. An opening once cost
more the longer its stream had lasted on a busy link. Long answers now have [a copy of their own](long-streams.md).

## Dropping

Every shard carries a limit, the writer's promise that its segment holds only exchanges numbered below it. A segment is dead once a settled
cut's oldest open exchange has reached the limit, or the lane is closed, and a file goes when all in it are dead.

The first idea was to go by the highest exchange number *seen* in a segment. That loses data twice over. A segment still being written can be
behind a settled cut and then grow, compressed against blocks that are gone; and a vault that missed the later blocks underestimates it. Hence a promise made
up front, lowered to the exact figure by an end mark.

Three mistakes followed, all of which kept too much, and all found by tests that wait for the disk to fall:
- A file remembered only its last segment's limit, and the last one is nearly always unfinished. Pruning ran thousands of exchanges late.
- Segments ended by size alone, so one quiet connection kept every file it had touched, with everybody's data. They now end by age as well.
- A gateway that died left segments with no end mark, and an idle lane never reached their promise. Promising less only shortened the wait.
  No vault can tell a dead writer from a paused one, but the tap knows: it tells the lane's other gateways, and later ones, that a connection
  ended below some exchange number, and they write the end mark. A vault that is away until after they too have gone misses it, and waits for the lane as before.

Raising the promise then uncovered two more. A file remembered only its last end mark, while its first is the one that frees the file before; and
a trickle of probes kept the file being written alive, with all that was dead in it. Such a file is now finished early.

**No clock drops anything.** `TestADrawThatComesDaysLateFindsEverything` runs vaults and gateways on a runtime whose clocks and timers leap an hour at a signal.
The office stayed away for 48 leaps and 414 epochs, and then all 2,556 challenges matched. With a six-hour expiry planted in the vault, it fails at the sixth leap.

One that would have lost data was found by reading. A file that could not be opened scanned as empty, and an empty file is dead: a wrong owner
after a restore would have erased every vault at once. Only a missing file or a bad checksum now counts as loss. After an I/O error a file is rebuilt, but also kept.

With 5 s epochs at 2,000 requests/s, over eight epochs, the disks peaked at 1.32-1.52 epochs' worth and fell to 0.40-0.50. The remainder is the
time to reveal, and the segments and files that straddle the cut. One long stream keeps all files from its start, so the accord's `max_age` bounds the worst case.

## Repair

This was the first design, and it lost data. [repair.md](repair.md) has the one that replaced it.

A vault found its place in a stripe from its neighbours' places on the ring. Adding a tenth vault by amendment shifts that ring under the older
stripes, and a wiped vault could then rebuild its neighbour's shard in place of its own. Every reveal still succeeded, so the first test passed; counting
each stripe's different shards showed that in two runs of three they fell to seven of nine, and stayed there. Where the ring has changed, repair now looks at which
shard is missing, and all nine remained in three runs of three. A vault that is alone on its side of the new one may still skip an old stripe, which leaves eight.

Serving hardly notices repair. Six vaults were wiped in turn at 2,000 requests/s, and no request failed
(`nice -n -10 go test ./test/retention -run '^$' -bench DuringRepair -benchtime 1x`, with a load average of 110 to 270):

| Total latency, ms | Seconds | The median second's p50 | Its p99 | The worst second's p99 |
|---|---|---|---|---|
| At rest | 13 | 16.8 | 50.2 | 102 |
| During repair | 144 | 17.4 | 50.4 | 240 |

The worst of 144 seconds is bound to exceed the worst of 13, so the last column says little.

## What shorter epochs would save

The peak is one epoch, plus the time to reveal it, plus the oldest open stream. At 40,000 requests/s the vaults take in 131 MB/s. By arithmetic,
allowing a minute for the last two:

| Epoch | Peak on disk | To refill one of nine vaults at 27 MB/s |
|---|---|---|
| 1 hour | 480 GB | 33 min |
| 10 minutes | 87 GB | 6 min |
| 1 minute | 16 GB | 1 min |

Users' text would also be kept for less time, and the chance of catching a cheat depends only on samples an hour. The price is that each reveal
deadline is a chance for an outage to look like a refusal, and a permanent seal and bundle for each epoch. Ten minutes has most of the gain.

## What missed, and what is not known

- **CPU.** The aim was 50 µs a request; it is about 155 here. Compression is about 40% of that. Most of the rest is per frame, not per byte: nine messages, nine syncs
  and their wake-ups, about 300 µs for each sync in a vault. Fewer frames are the remedy.
- **Recycled files.** With nine writers of 15 KB, a sync cost 168-179 µs of CPU on a growing file, 133-159 on a preallocated one and 67-76 on a reused one.
  Neither is used: space held in reserve is disk that does not fall, and an hour's epoch has nothing to reuse until it ends.
- **Repair was slow.** It ran at 5 MB/s in the runs above, and on real machines, because a small vault rebuilt one segment at a time and each waits for peers and
  then for a sync. Six at once took it from 7.3-7.6 to 14.6-16.1 MB/s, with all nine vaults sharing three threads. It now fetches them in batches
  ([full-vault.md](full-vault.md#repair)). A vault should be small enough to refill in a fraction of an epoch, which at the full load means dozens of them.
