# Compressing by numbering words

## The problem

[Searching for matches](compression.md) was still a third of what a gateway adds to a quick chat: [33 µs of 98](gateway-account.md). On a fleet the gateways were too quiet for it, and used zstd, which was 5 of their 51 cores and half of a frame's encoding.

## The options

The search spends its time on each match: extending it both ways, and copying the bytes between matches. A dictionary of words has neither step. We first estimated sizes from entropies, in segments of 280 KiB of text escaped as in JSON.

| Size over text | The load's prompts | Its answers | A novel | Go | Python | Chinese |
|---|---|---|---|---|---|---|
| The search | 0.357 | 0.463 | 0.451 | 0.322 | 0.303 | 0.383 |
| A number for each word of up to eight bytes | 0.301 | 0.301 | 0.462 | 0.440 | 0.499 | 0.522 |
| **And a short code for the word that followed last time** | 0.292 | 0.301 | 0.451 | 0.373 | 0.384 | 0.408 |
| That, going by the last two words | 0.297 | 0.301 | 0.459 | 0.385 | 0.402 | 0.440 |

Then we built it. Times are µs for 4,620 bytes, on one Xeon core of a busy machine, beside the search's 13 to 16.

| | The load |
|---|---|
| One loop with no branch | 11.8. Go kept its variables in memory: 83 instructions a word |
| Two such loops | 11.8 to 12.9 |
| One loop, with a branch for a new word | 12.1 to 12.4 |
| **That, with the starts of words marked in a pass of their own, and cheaper rebuilding of codes** | **8.7** |

**A wrong guess.** We counted instructions, as the last design had taught us, and expected 5 µs. But each word's place depends on the last one's length, and that chain took 20 cycles. Marking the starts beforehand cut it to 12. We first suspected the host of forbidding loads to pass stores; a test showed that it does not.

A table of twice the size, and a word that begins at each backslash, then took another 4 to 12% off real text.

| Built | The load | Its answers | A novel | Newton's *Opticks* | Our documents | Go | Python | Chinese |
|---|---|---|---|---|---|---|---|---|
| The search | 0.358 | 0.466 | 0.452 | 0.366 | 0.427 | 0.323 | 0.304 | 0.387 |
| **Words** | 0.291 | 0.293 | 0.430 | 0.348 | 0.417 | 0.374 | 0.387 | 0.400 |
| zstd, at 2.5 to 5 times the time | 0.306 | 0.407 | 0.395 | 0.319 | 0.374 | 0.258 | 0.253 | 0.344 |

**The benchmark flatters this coder.** The load's prompts have 2,500 words and its answers 256. On them it saves a fifth of the bytes and about 35% of the time. On real prose it saves 2 to 5% and about 20%, and on code it stores 16 to 27% more. So a busy gateway's packs of agents' calls, which are mostly code, now use zstd's fastest level.

A long repeat would cost a fifth of its size, where the search made it free. Nearly all long repeats in chats are system prompts and earlier turns, so a prompt is compared with the last that began with the same 96 bytes. That reaches across a whole segment, and not 64 KiB. A document that recurs in the middle of prompts is the loss.

## Words for code

Code has names made of several words, and indentation that the first rule cut into pairs of spaces. Only the writer decides where words begin, so we tried other rules with no change of format.

| Size, as a percentage of DEFLATE's fastest | Our Go | Go's, as JSON | Python, as JSON | C++, as JSON | Our documents | *Opticks* |
|---|---|---|---|---|---|---|
| The first rule | 109 | 109 | 131 | 134 | 101 | 88 |
| A word also begins at each capital | 106 | 105 | 130 | 132 | 102 | 90 |
| At each underscore | 109 | 109 | 128 | 123 | 100 | 89 |
| Not at a byte that repeats the last | 108 | 109 | 123 | 124 | 100 | 88 |
| Only at the first letter after other bytes | 112 | 112 | 117 | 114 | 106 | 97 |
| **Not at a repeat, and also where small letters end** | 104 | 103 | 117 | 116 | 99 | 88 |

That made the rule for backslashes needless. In four pairs of runs on a busy Xeon core, 4,620 bytes of the load took 14.1 to 14.8 µs against 12.4 to 14.3, and were no larger. Python took 16 to 19 against 20 to 21.
It wins back a third to a half of what code had lost to the search, and the test again allows only 105% for our Go. The rest is long repeats, which only a search finds.

## What followed from it

- **No tables are sent.** The reader learns each code from the same symbols as the writer. So a block of a few tokens has an overhead of a few bytes, and all frames use this coder.
- **Segments of 1 MiB on busy links,** and not 256 KiB, since each must learn its words again. With 8 links, shards went from 0.66 of the new bytes to 0.55 with the coder, and to 0.47 with that. An opening may read four times as much of its request's segment.
- **Prompts use it from 1 MiB of text a second,** and not 6, so that rounds no longer choose the coder. A gateway between those rates stores about 9% more of real prose than with zstd, and half as much again of code in small chats.
- **Transcripts are packed,** since their zeros were no longer free: about 135 bytes, from 234.

[What it gains in a cluster](gateway-account.md#what-each-change-gains). The search is in `experiments/matches`.

## Not built

| | Why not |
|---|---|
| Huffman alone at 40,000 a second | By our estimate it saves 10 µs more, net of the vaults' share, and doubles the bytes |
| Gathers in AVX-512 | They might halve the main loop, which is 11 µs in a cluster. It would then exist twice |
