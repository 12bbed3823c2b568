# A replica could read each sampled prompt's size

**Found by** an independent test of the guards.

**How it showed.** From the sizes of its own files, a replica's keeper read prompts of 2,000 to 30,000 bytes to within 500.

**Cause.** Openings were padded to 1 KiB, or by 3 to 6%. Once they held no answer's text, their size was nearly the prompt's.

**Fix.** The prompt is padded to the size that the tap's records show: 16 KiB, or the next power of two. The rest is padded apart, to a power of two from 1 KiB.
One power of two for the whole would cost less, but its steps would lie just below the records', and the two together would give some sizes to within a few hundred bytes.

Checkers have always taken any number of zeros, and the largest opening is as it was, so this needs no level. A tap of 0.2.0 pads as before.

**Cost.** The bytes of one opening, on the line to each replica and on its disk, with under 1 KiB besides the prompt:

| Prompt | Before | Now |
|---|---|---|
| 500 bytes | 1 KiB | 17 KiB |
| 5,000 bytes | 6 KiB | 17 KiB |
| 20,000 bytes | 20 KiB | 33 KiB |
| 1.5 MiB | 1.56 MiB | 2 MiB |
| Just over 16 MiB | 17 MiB | 32 MiB |

So an epoch's 250 chats take 4.4 MB, and the most that an accord may ask for, 500 samples a second, takes 70 Mbit/s to each replica. `tapseal size` already allowed for the largest opening in every sample.

**Test.** `TestABlobsSizeIsPadded`.

## The padding at first filled the replicas

**Found by** an independent test of this fix. With two replayers down, one client sent prompts just over 2 MiB until it got 429. Their openings took 112 of the replicas' 125 free MiB, and everybody got 503. With prompts just under that size they took 67.

**Cause.** A tap [charged its clients](long-prompts-fill-the-replicas.md) for the sizes without padding, which can be half as much. An answer of 20 KB of metadata was not charged at all, and took 49 KiB.

**Fix.** It charges the padded sizes. So where room is short, long prompts are refused up to twice as soon.

**Tests.** `TestAPromptIsChargedWithItsPadding` and `TestOneClientsLongAnswersKeepNoOtherClientOut`.
