# An office could subtract its own traffic, and read an answer's length

**Found by** [the design's own account](../padding.md#what-is-left).

**How it showed.** Eight silent requests switched a connection's padding off. Beside one stream of the office's own, the seals' bytes less that stream's gave a customer's exact number of tokens.

**Cause.** Other traffic was taken to hide an answer, and counted as its padding, whoever had made it.

**Fix.** Up to eight answers a second are padded, however many are open. And of the answers that end beside others, the first of each padded length in an epoch gets up to that length in random bytes. The bytes delivered lose a random amount likewise. An office that takes that turn with an answer of its own cannot subtract the noise either.

| Option | Result |
|---|---|
| Pad every answer by itself | About 40% more recorded bytes on a busy link. Where answers share frames, the padding would also show more of the length than the text does |
| Noise for so many answers a second | Tiny answers could use it all up |
| **Noise once for each size and epoch** | Chosen |

**Cost.** About one answer of each size in an epoch, and the padding of eight answers a second on a busy link.

**What is left.** Noise is no power of two: a total can rule out lengths at one end of a size. And whoever streams beside an answer, or reads the lane as it grows, sees when that answer ends. The engine's own speed shows that too, so no tap can hide it.

**Test.** `TestOthersTrafficDoesNotEndThePadding` and `TestAnOfficeCannotSubtractItsOwnTrafficFromASeal`, in `test/link`.
