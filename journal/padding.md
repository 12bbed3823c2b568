# Hiding an answer's length

## The problem

The office has the weights, so it can work out the answer to a guessed prompt that has a seed or a temperature of 0. On a quiet link each token has a frame, and the exact number of tokens singled out 100 of 2,000 guesses. It showed in all of these:

| Where | What hides it now |
|---|---|
| An exchange record's first and last frame, and its number among the seeds of idle work | A mask, under a key that vaults have |
| The lane's size, its total of bytes, and the samples by byte | Repeats of the last frame, up to a power of two of bytes |
| An unstreamed answer's frame | It is recorded as a power of two |
| How many pieces a frame has, as answers come and go | It is recorded as at least 8 |
| An exchange's size, the bytes delivered, unearned time, and a schedule's ticks, waits and steering bits | They follow from the padded length, and [do not grow at the true end](bugs/counters-show-where-padding-begins.md) |
| Credit | Rounding at random to a power of two |

## Options

Only the chosen designs were built, unless a row has numbers.

| Option | What goes wrong |
|---|---|
| Count a frame as the growth of its answer's padded size | Most frames would count as nothing, and text after the last step could never be drawn by byte |
| The gateway stores empty frames | Nine shards for each, and no more than 300 frames a second |
| Skip frame numbers, and let vaults search | A vault could not tell a skipped frame from a lost one |
| Append all repeats at once | Seals, idle work and other answers are a clock, and would fall among the true frames alone. Kept only for answers of under 100 ms, and when a tap or gateway stops |
| **Repeat at the answer's own pace, and hold its record back** | Chosen. Other answers' frames count as padding, so a connection never adds more than one stream's worth |
| Round each quantity by itself | Built first, and our worst guess. Steps that nearly meet leave a sliver with one guess in it. Beside the padded length, a count of bytes delivered in units of 1,024 singled out 535 streamed and 273 unstreamed guesses, summed over the 1,024 values at which the count could have stood |
| Round credit down | An honest operator would lose over a quarter of what its answers earn |
| Round credit down, and carry the rest | The next small answers would spell the rest out |
| **Round credit at random, and lean slowly against the error** | Chosen. The sum stays within a few answers' worth of the truth |

## Results

The 2,000 guesses fall into seven padded lengths. The rarest has 53 guesses if streamed, and 47 if not (`go test -v -run NoGuess ./test/privacy`).

The 100 that had been singled out were then streamed through ten links of real processes, at 70 tokens a second. The bundles showed all 100 exchange records, with five sizes between them. All 4,002 samples matched.

The cost at load, with one link and three vaults on four cores of a busy machine, for 6 s of `tapseal load`. The builds ran alternately.

| Load | The tap's processor seconds, before | After | Recorded bytes |
|---|---|---|---|
| 4,000 requests a second | 3.08, 3.04, 3.11 | 3.00, 3.15, 3.23 | 0.1% more |
| 100 a second, at 50 tokens a second | 4.00, 4.11, 4.02 | 4.02, 4.19, 4.07 | 2.3 to 3.9% more |

That is 1 to 2% of the tap's time, which is within the noise, and includes the vouchers in receipts. The second load's bytes include the quiet tail, in which its longest answers end.

## What it costs a quiet link

- About twice the records, at worst. Padding uses the link's quota, and stops when a quarter of the burst is used.
- An answer's record is late by up to about the answer's own time, but [not beyond `max_age`](bugs/record-held-beyond-max-age.md). If the tap is killed meanwhile, the answer counts as unended.
- A padded stream counts as little as one byte delivered for each token, so the stated share of bad bytes is several times higher. The amount is not affected by that.

## What is left

- Records arrive in real time. A replica sees when an unstreamed answer began and ended, and a client can watch the lane grow through its receipts.
- Above eight endings a second, only [a frame that is mostly one answer](bugs/lone-frames-not-padded.md) is padded. An office that makes that traffic itself meets [noise](bugs/office-subtracts-its-own-traffic.md).
- The office sees which samples share an opening. Where answers overlap and samples are dense, that shows roughly where one ended.
- A stream's stalls under a schedule depend on its text, and an answer displaces idle work. Neither was measured.
- The seals show in which epochs an unstreamed answer began and ended.
- Any steps can leave one guess alone, if its answer is far longer or shorter than all the others.
