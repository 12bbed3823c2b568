# A cheaper compression

[A coder that numbers words](numbered-words.md) has since replaced this one, which is in `experiments/matches`.

## The problem

At 20,000 requests a second, DEFLATE was 52 µs of a gateway's 278 for each request, and the largest cost of the audit's own. At 500 a second, zstd was 36% of a gateway's time, mostly in waiting for its tables. The vaults may hold 0.75 for each new byte, and held 0.74.

## What a coding must not change

Small prompts of different clients are compressed together, as before. That is safe only while no client learns a compressed size: shards are encrypted, and a client is charged by its text. So nothing new here depends on one. Rounds, early frames and the choice of a coding all go by bytes of text.

## The options

Size over text, and µs for 4,620 bytes, on one Xeon core of a busy machine. Each is the best of seven or nine passes, in segments of 300 KiB and blocks of 64 KiB.

| | The reference load | A novel | Go | Chinese | µs, for the load |
|---|---|---|---|---|---|
| DEFLATE with no table kept, as it was | 0.401 | 0.476 | 0.333 | 0.422 | 29 to 36 |
| zstd at its fastest, with its table in the cache | 0.346 | 0.430 | 0.296 | 0.367 | 28 |
| Huffman alone | 0.568 | 0.572 | 0.652 | 0.775 | 8 |
| Our own LZ77: look up every position, with no branch | 0.351 | 0.439 | 0.296 | 0.392 | 22 |
| Only after spaces and punctuation | 0.369 | 0.453 | 0.364 | 0.391 | 15 |

Code suffered from that last. From here on the texts are escaped as in JSON, which is how a gateway gets them.

| | The load | A novel | Go | Chinese | µs |
|---|---|---|---|---|---|
| DEFLATE | 0.401 | 0.469 | 0.316 | 0.419 | 29 |
| Matches also extend backwards | 0.366 | 0.448 | 0.335 | 0.386 | 16 to 17 |
| A backslash or a bracket begins a word too | 0.362 | 0.442 | 0.308 | 0.383 | 16 |
| No Huffman code for distances: taken back | 0.394 | 0.465 | 0.336 | 0.415 | 15 |
| **Codes kept between blocks, and tighter loops,** in blocks of 30 KiB | **0.367** | **0.453** | **0.323** | **0.391** | **12.6** |
| The same in blocks of one prompt; DEFLATE there | 0.372; 0.408 | 0.459; 0.476 | 0.329; 0.326 | 0.399; 0.435 | 15; 47 to 71 |

These five were first tried after the search was settled:

| | Japanese | Python | Perl | Base64 | Hashes in hex, many repeated |
|---|---|---|---|---|---|
| DEFLATE | 0.333 | 0.307 | 0.373 | 1.000 | 0.186 |
| Ours | 0.298 | 0.311 | 0.368 | 0.774 | **0.386** |

Hex has no place where a word begins, so its repeats are missed. It still takes less than prose.

## The wrong guess

We thought that mispredicted branches were the cost, and the first version was nearly twice as fast as DEFLATE by itself. **In a cluster it gained nothing:** 274, 289 and 291 µs a request at 20,000 a second, against 273, 288 and 297. It took 43 µs at 40,000. On a busy machine two threads share a core, and one runs while the other waits for a branch. We infer that only instructions count there, since the three loops' times were in proportion to theirs.

So we counted those, with `valgrind --tool=cachegrind`:

| Thousands of instructions for a prompt | First | Now | How |
|---|---|---|---|
| Finding where words begin | 37 | 22 | At most four in eight bytes, so one store |
| Looking them up | 32 | 31 | |
| Taking matches | 70 | 48 | The loop calls nothing, so its variables stay in registers |
| Counting and coding bytes | 39 | 44 | The library's |
| Building codes | 31 | 6 | A code has room for every byte, and lasts for later blocks |
| **All** | **215** | **155** | |

**By itself that saves 13 to 25 µs a request.** On a quiet machine at 20,000 a second, one build took 224, 219 and 211 µs in its gateways, and 249, 239 and 224 when set to DEFLATE. Shards were 0.64 of the text and not 0.68, and the vaults took 5 to 10 µs less.

## What we did not build

- **Huffman alone while behind.** It would save under half of what is left, and give half as many bytes again to encrypt, send nine ways and sync, just when something is behind.
- **A model of the last two bytes,** with no matches. By our estimate it takes a third of the instructions on English. But it misses a repeated system prompt, and does badly on code.
- **Assembly.** We guess that it would halve the rest.

## Where zstd stays

A quiet link's blocks are small, and their overhead leaves no room. With 400 paced chats a second on one link, shards were 0.720 of the text with zstd, 0.745 with ours for frames, and 0.772 with ours for all. With 40 a second on four links, they were 1.30 and 1.44. So a gateway uses ours from 6 MiB of text a second, as it did DEFLATE, and from 1 MiB while [its rounds are long](rounds-by-load.md).

A coder of our own can lose data in a way that a library's would not. Its test writes generated text across every boundary of its window, with the last stream's text still in its memory. Both directions are fuzzed, and a stored stream must go on opening.
