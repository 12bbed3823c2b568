# Upkeep: openings, pruning and repair

**The problem.** Each of the three may add at most 5 ms at p99. With 200 samples every 10 s, at 3,000 requests a second and 50 tokens a second, the draw took the p99 to first token from 25 ms to 91, and cost 4.3 cores.
Flat out, an opening cost the vaults about 50 ms. Pruning and repair had never been measured apart. This command now does that:

    lab/bench/upkeep.sh ./tapseal 20000
    lab/bench/upkeep.sh ./tapseal 3000 50      # LOAD_FLAGS=--http2 leaves the machine nine more cores

## The roofline

These are arithmetic, for the busiest of eight links. We take decompression at 0.5 GB/s, 10 µs to fetch and decode a block, 3 ns to pass over a piece, and 2 µs for a leaf.

| One opening, in the vaults | Must read | By request | By byte |
|---|---|---|---|
| Flat out | Two segments of 256 KB, with six calls of 0.3 ms for each | 5 ms | 6 ms |
| Paced, alone in its segments, as in an hour's epoch | Three segments of 3 MB and 800 blocks, a million pieces, and 1 MB of requests | 50 ms | 45 ms |
| Paced, when 50 samples share the link's four segments of frames | A twelfth of a segment, the same pieces, and the requests | 8 ms | 10 ms |

So 200 openings in 10 s need 0.1 to 0.2 cores, at either pace. The vaults were five to twenty times above that. A sample that is alone is dear, but the Accord draws fewer than one a second.

## What was wrong, and what each change gained

Unless a row says otherwise, the figures are thousandths of a core in the vaults' profile, with eight links and 200 samples every 10 s, on 14 busy AMD EPYC cores. They are for 800 requests a second paced, and then 5,000 flat out.
The first five changes were made together, and each is credited with the functions that it touches.

| It was | It is | Gain |
|---|---|---|
| A vault had three caches, one to locate samples and two to open them, and dropped two whenever nothing was queued. A segment was read only as far as one sample needed, and again for the next | One cache, until the epoch is settled, and whole segments | Decompression: 83 to 25, and 69 to 50 |
| Every vault was asked for every segment, and allocated a buffer for each read, mostly for other segments' shards | The six that supplied the last segment are asked first, and the buffers are reused | With the row above, serving reads: 165 to 24, and 118 to 49 |
| Each peer's inventory of a finished file read its index from the disk again | Inventories use the cache of sections | 22 to 12, and 36 to 19 |
| Each vault handed in to a tap of its own, and each of those posted four times a second | All turn to one tap for an epoch, if it answers | Replicas' new files, flat out: 32 to 13 |
| All of a share's samples by byte were located at the instant of the draw | One loop locates and starts them, and rests after each | No CPU; it removes a burst |
| **All five** | | **All but writes: 814 to 360, and 741 to 488** |
| Passing over a piece took three calls | A tight loop and a bit filter | Scanning in `BenchmarkPacedOpening`: 3.1 s to 1.2 |
| A cached segment kept its decoder's spare room, so that one link's frames overflowed the cache | It is copied to its exact size | That benchmark, by request and shared: 30 ms to 14 |
| The spread ended at a third of the deadline, which was just when the second vault took over every unfinished share, with nothing cached | The spread takes about half, the vaults begin in turn, and taking over allows for the spread | Fetched for two epochs, at 700 a second paced: 54 MB to 41 |
| A wiped vault refilled at 24 MiB/s from the start, which takes one to two cores | It begins at 4 MiB/s, and reaches 24 once it holds 192 MiB | Not timed by itself. A refill is at most 20 s longer, and `TestVaultsCanBeLostOneAfterAnother` takes 170 s, not 119 |

`go test ./internal/operator/retention -run '^$' -bench PacedOpening` opens samples of one link with 3,000 streams. On the busy machine a sample that is alone takes 75 to 90 ms, as it did before the last four rows, and one that shares its segments about 15.

**Why only half of the deadline.** A vault that dies with its last opening must be noticed, which takes up to 2.3 s of a 10 s deadline, and then its share must be opened and posted. Four fifths would be an overdue finding
against an honest operator whenever that happened. An epoch of 3,000 samples is spread over 18 s, as before.

## Where it stands

On a quiet VM with 32 AMD EPYC cores, with at most 0.1 of them stolen. Each figure is one trial of 10 s, so differences of a few milliseconds are within the noise.
A cell has the p99 to first token in ms, and the cluster's cores. These trials came before the change to the spread, the first three of a row shared a cluster, and repair was somewhat slower than it is now.

| | Calm | Pruning | Repair | Openings and pruning |
|---|---|---|---|---|
| 20,000 a second | 21.5, 17.9 | 24.6, 16.5 | 24.8, 18.0 | 23.3, 16.7 |
| 3,000 a second paced, HTTP/2 | | 21.0, 11.7 | | 20.8, 11.9 |
| The same over HTTP/1.1, which [fills the machine](paced-streams.md) | 57, 16.5 | 93, 17.1 | 67, 16.8 | 157, 17.2 |

So the draw now takes 0.1 to 0.5 cores, over all roles, and each of the three stays within 5 ms where the machine has room. **On the full machine the target is not shown to hold.**
After the change to the spread, with a new cluster for each trial, that last row was 142, 179, 124 and 108 ms, and 16.1, 16.0, 16.0 and 16.5 cores. But the host stole 1.8, 2.8, 1.1 and 0.1 cores, and the p99 follows that.

With `--samples 3000 --deadline 60s --epoch 32s`, at 3,000 requests a second on 14 busy cores, the last verdict came 22 s after the seal.

## What we did not do

| Idea | Why not |
|---|---|
| Openings on threads of low priority | On paper. Go stops every thread to collect garbage, so a starved thread would stop the vault's writes too. On a full machine it would also run into the deadline |
| An index of each cached segment, by exchange | On paper. It costs several scans to build, so it would slow the sample that is alone, which is the Accord's case |
| A second copy of every answer, or shorter segments of frames | The only way to make a lone paced sample cheap, but a paced load already stores nearly 0.9 of its text |
| Reusing expired files instead of freeing them | On paper. Old shards would lie beyond the end of a reused file, where a scan after a crash would take them for damage, and expired text would stay on the disk |
| Appending blobs to one file for each epoch | With one tap posting, a replica makes four files a second |
| Fewer questions to the other vaults during a draw | Each vault asks each, under twice a second. That did not show in the profiles, and the answers also tell a vault that it is cut off |
| Counting each shard as 512 bytes more against the rate of repair | Built, and taken out. A vault of tiny shards took up to several times as long to refill, whatever its size |
| A slower scrub | It is now the vaults' largest task besides writing, at 0.04 to 0.06 cores for nine. Damage would be found later |

**Wrong guesses.** We expected to have to change what gateways store, and nothing there changed. We expected the second vault's early takeover to double a fifth of the openings, but it handed in only 2% more: it read their segments, and then found them settled.
And the first version of the command ran three trials on one cluster, so that the first of them also paid for a new cluster's start.
