# Opening a long stream

## The problem

A gateway retains frames, and a frame holds one piece of every answer that is under way on its connection. Frames are compressed
together in segments, which can only be read from their start. To open an answer, a vault followed it back through every segment in which
it had a piece. So it read all of the link's output for as long as the stream had lasted. At 20 tokens a second, an answer of 32,768 tokens lasts 27
minutes. On the busiest link that is about 330 segments of 9 MB, for 130 KB of text.

We knew this and had written it down as a cost. It is a fault, because a reveal has a deadline and any client may ask for a long answer. With 500 such
streams on one link and nothing else wrong, an honest operator got nine `overdue` findings in 40 seconds. On a busier machine it also missed 152 reveals.

    TAPSEAL_LONG=1 go test -run LongPacedAnswers ./test/retention

## Options

Only the last was built. The figures for the others are arithmetic, for that answer on that link.

| Option | Segments of frames read | Why not |
|---|---|---|
| An index of the frames that hold each exchange | 330 | A paced stream is in every segment, so there is nothing to skip |
| Copy the answer when it ends | 1, or up to 330 | A sample by byte can fall in a stream that is open, or whose gateway died |
| Copy the whole answer each time its size doubles | up to 165 | The part since the last copy is half of the stream. The gateway also keeps every answer whole in memory |
| Store each stream apart from the start | 0 | A stripe for each token takes about 4 KB a second for 80 bytes of text, and every frame would wait for thousands of stripes |
| Divide each frame among 16 tracks by exchange number | 330 smaller ones | The cost still follows the duration, and there are 16 times as many stripes |
| **Every few segments, append the answer's new pieces to a copy of its own** | **at most 7** | Long answers are stored twice |

## The design

The code is in [copies.go](../internal/operator/retention/copies.go).

- **The trigger counts segments, not bytes or seconds.** Segments are what a reader pays for, so the bound holds at any pace and on any link.
- **An answer's first three segments are never copied.** Most answers of the reference load end within them, and cost no memory. After that the gateway
  keeps the answer's pieces, and writes them as one block after every third segment. A reader needs those first three segments, and at most four at the end.
- **Up to 32 blocks of one answer form a segment**, which one call to each vault fetches. Were each block a segment, the answer above would need 110 rounds of calls and not 4.
  With more blocks to a segment, fewer answers would share a section of a vault's index, and each section takes memory.
- **No frame waits for a copy.** Blocks are written in the background, and a later frame refers to one only after it is confirmed. A gateway
  can therefore die at any moment. If a block is late, the uncopied end is longer for that time. If it fails, its three segments stay uncopied and the copy goes on after them.
- **The frames remain the record.** A reader that cannot get a copy reads the frames, so a copy can cost time but never an opening.
- **Pruning needs nothing new.** A copy's limit is just above the highest exchange number that has a copy. It is exact from the start, so a dead gateway leaves no end mark owing.

## What an opening reads

One answer of 32 KB is spread over more and more segments, and drawn in every one of its frames. These are the compressed bytes of the most expensive opening
(`go test -v -run AnOpeningReads ./internal/operator/retention`). Without copies the test fails at the eighth segment, and the cost goes on growing by one segment each time.

| Segments that the answer lasted | With 4 KB of other text in each | With 32 KB |
|---|---|---|
| 16 | 53 KB | 207 KB |
| 64 | 55 KB | 209 KB |
| 256 | 60 KB | 213 KB |

In the test of 500 streams, a reveal fetched 44 MB on average without copies, and 0.1 MB with them. Both figures include repeated attempts, and leave out
what a vault remembered from earlier samples. With copies there are no findings.

## What it costs

The machine had 32 cores and was shared with other jobs, at load averages of 28 to 113. Builds with and without copies ran side by side, so compare
within a row only. Each ran `tapseal up --pace 20 --epoch 10s` with the office stopped, and `tapseal load --pace 20 --seed 6` for a minute, or 90 s in the last row.
Each cell has the figure without copies, and then with them.

| Load | Stored / text | Gateways' CPU, s | Gateways' peak memory, MB | First token, p50 in ms | Longest gap, p50 in ms |
|---|---|---|---|---|---|
| Reference, 600/s on one link | 0.665, 0.666 | 44.5, 44.5 | 228, 233 | 9.0, 9.3 | 64, 71 |
| The same again | 0.657, 0.646 | 34.1, 34.1 | 278, 284 | 29.3, 28.3 | 145, 149 |
| Reference, 200/s on four links | 0.766, 0.766 | 38.3, 38.1 | 461, 462 | 16.8, 17.2 | 136, 129 |
| 3,000 long answers begun together, and 50/s | 0.98, 1.49 | 28.6, 30.9 | 143, 164 | 12.8, 12.9 | 106, 117 |

The reference load hardly notices: about one answer in 200 gets a block. The p99 figures were set by the machine's stalls, and differed in both directions.

Long answers do pay. A copy takes about 1.5 times its text, which is more than we guessed. Each block is compressed alone, since a compressor for each stream would take
megabytes, and it carries the tokens' lengths and batch sizes as well. An operator whose traffic is mostly answers of several minutes needs about
twice the disk for those answers. Streams that begin together also have their blocks come due together. In the last row the p99 of the longest gap rose from 156 to 221 ms,
in a single run, and that may be the reason.

We tried other settings on the load of 200 requests a second:

| Segments never copied, and in each block | Most segments of frames read | Blocks written | Stored / text |
|---|---|---|---|
| No copies | unbounded | 0 | 0.766 |
| 1 and 1 | 3 | 7,733 | 0.894 |
| 2 and 2 | 5 | 639 | 0.769 |
| **3 and 3** | **7** | **51** | **0.766** |

Two and two would also do. We chose the setting that leaves ordinary answers alone, and gives long ones fewer and larger blocks.

## What remains

- A segment still grows with the number of streams that are open, by 1 KB for each. So seven segments are about 65 MB before compression on the busiest link, however long the answer lasted.
- A sample by byte needs every leaf of its frame, and so the requests of the exchanges that began in its segment.
