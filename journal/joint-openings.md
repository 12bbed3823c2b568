# One opening for each exchange

## The problem

An independent check sent one anonymous request with an 8 MB prompt to a quiet cluster. It was the epoch's only exchange, so every sample drew it, and each
sample's opening carried the prompt again. Replicas with 128 MB disks were full in 13 s. With room, 201 samples stored 1.6 GB on each replica and were
replayed 201 times by each checker. The queues between the stages were also bounded by count, which means little when one item can be 8 MB.

## Options

| | Stored for 200 samples on one 8 MB request | Why not |
|---|---|---|
| Draw without replacement | 16 MB if unstreamed, up to 800 MB if streamed | Samples by byte fall in different pieces of a stream, and each needs the request. It also changes the statistics |
| A deterministically encrypted request, and a small blob for each sample | 8 MB, plus the answer so far for each sample | Nine vaults would each read and upload the request. The answer would still be repeated, and each prefix replayed. It needs convergent encryption, which HPKE does not offer |
| Cache replays in the checker | 1.6 GB | It saves only processor time, and only for equal prefixes |
| **One blob for all the samples of an exchange** | 8 MB | Chosen |

## The design

A blob holds the request, the answer as far as its last drawn piece, and a **prefix** for each drawn record: how many tokens it covers, and the frame's leaves.
Every challenge keeps its own reveal, votes and verdict, so the ledger's rules, the bundles and the bounds are as they were. Many reveals name one blob.

A checker judges a blob once. The replayer runs the whole answer and reports the hashes at each prefix, so a sample before a false piece still matches and one
after it does not, exactly as if each had been opened alone. The result is a function of the draw and the blob, whichever reveal the checker meets first.

A dishonest operator gains nothing. A sample that no prefix covers is a bad opening. A blob is sound only if every prefix verifies and the answer ends
at the last one, so it has no room for unchecked bytes. Impossible metadata anywhere in a blob is a mismatch for all its samples, which is harsher than before.
The office learns one new thing, which is that two samples by byte fell in the same exchange.

### Which vault opens what

This was the hard part. The draw gives the frame of a sample by byte but not its exchange, and vaults divide the work without talking to each other.

- If every vault read every sampled frame, they would do nine times the reading.
- An exchange stays on one connection, so a connection's samples could all go to one vault. But then one busy link would have one vault working.

So the unit of work, a **share**, is a connection's samples. A connection with more than its part of the epoch, and at least 64 samples, is divided further by
exchange number. Only then do several vaults read the same frames to locate its samples. With many links no connection is divided.

A vault goes through a share from the last frame to the first, and opens an exchange as soon as it has passed that exchange's first frame.

A small epoch on one link is then a single share, and so one vault's work. On an overloaded machine that vault was slow, and others took the share over. They all
opened the same exchanges in the same order, so they only added to the load: in `TestLongPacedAnswersOnABusyLinkAreRevealedInTime`, at a load average of about 350 on 32 cores,
17 epochs in a row were overdue, and the replicas kept refusing openings that another vault was already storing. A vault that takes over now begins with a quarter of
the exchanges, a different quarter for each rank. Smaller shares would spread the work too, but every vault would then read the frames in every epoch, and not only in a slow one.

### When a request is stored more than once

- A stream that is drawn in several epochs is stored in each of them.
- The leaves of an exchange's drawn frames exceed 4.7 MB, which is 131,072 pieces. The rest go in another blob.
- Locating or reading takes more than a quarter of the deadline. The vault then posts what it has, since silence would count against an honest operator.
- Some of the samples cannot be read until later. The others do not wait for them.
- A second vault takes over from one that seemed to have stopped, and both post at the same moment to different replicas. One blob wins every reveal, and only that one is replayed.

## Memory

A vault now stops reading while 16 MiB of openings are unposted. The first version had one semaphore for all epochs, which could have deadlocked:
full replicas take only the oldest epoch's openings, and a later epoch's could have held all the room. So an epoch counts only its own bytes and those of
earlier ones. The openers' caches are bounded in bytes too. They also remember the hash state of large
requests, because a frame's leaves need every request that began near it. A replica copies at most 16 MiB of openings to its peers at once.
A checker used to fetch 32 blobs before it knew their sizes, which could be 690 MB outside its budget. It now takes a blob over 256 KiB only after it has
asked for the size and made room. [The deployment guide](../docs/operate/policy.md#sizing) has the limits, and the bound on disks.

## Measurements

On a 32-core machine shared with other jobs, with `TAPSEAL_LONG=1 go test ./test/checkers -v -run 'EverySampleDraws|AStreamIs|ManyLarge'`. The replayers start only when every
opening is stored. Memory is the highest peak resident size of any process of the role, in MiB.

| | Challenges | Replays by each checker | On a replica's disk | Vault | Replica | Checker | Replayer |
|---|---|---|---|---|---|---|---|
| One 8 MB request, before | 201 | 201 | 1,608 MB | 448 | 673 | 1,158 | 558 |
| after | 201 | 1 | 8 MB | 114 | 122 | 76 | 52 |
| One 8 MB request streamed over two epochs, after | 406 | 2 | 16 MB | 134 | 163 | 102 | 76 |
| Sixty 8 MB requests, before | 282 | 282 | 2,256 MB | 484 | 851 | 1,131 | 610 |
| after | 323 | 58 | 464 MB | 328 | 296 | 373 | 332 |

With six 8 MB streams in one epoch and a deadline of 3 s, on a badly overloaded machine, vaults raced: a replica stored seven blobs for six exchanges and peaked at 369 MiB.
Ordinary traffic is revealed about as fast as before. With one link at 1,500 requests a second, the last verdict came 2.3 s after the root for 200 samples, both before and after.
For 3,000 it took from 3.8 to 6.2 s before, and from 4.4 to 6.4 s after.

The runs with sixty requests differ in challenges because the requests took seven epochs to send in one and eight in the other.

## What remains

Each different request that is drawn is stored whole until its epoch is archived. So the replicas' disks still follow what clients send, up to the number
of samples times the largest opening for each epoch, and a backlog grows for as long as two checkers are away.
