# Traces for embeddings, scores and counts

This design now applies only to legacy exchanges and known answers. [Openings without text](openings-without-text.md) replaced it, and removed most of what is left below.

**The problem.** A [trace](lazy-checkers.md) proves a replay only if it needs something that the opening lacks. If the opening determines the engine's response,
a checker can put a copy in its engine's place for that one request, and every trace comes out the same. So the engine must say more, or the opening less.

| Option | Result |
|---|---|
| Two more inputs, from the salt | Built first, and kept. It shows that the checker has an engine, and not that it replayed |
| The real inputs again, with a salted change | Not built. It doubles honest work, and a lazy checker saves as much as before |
| Vectors before their scaling | Not built. Each engine has another setting for it, which a proxy may drop, and scores have no such form |
| An opening in two steps, with the answer only after a signed result | Not built. It would cover every case, but adds a round to each audit, and changes the openings of taps and vaults |
| **A count's token ids** | Chosen. vLLM gives them with the count, and llama.cpp in two more requests |
| **Keep each number's lowest bits out of the answer** | Chosen. It costs no more work, and needs nothing of the engine |

A vector hides one bit of each number, which is hundreds in all. A score hides eight, unless it is between 0.99 and 1, where probabilities would tie.
The metadata's hash covers the whole numbers, so the audit of the weights is as sharp as before.

Known answers hash both the text and the trace. And [votes are compared across an upgrade](bugs/upgrade-changes-a-trace.md). So all this is a feature of the profile, `hidden_bits`. A count has its ids in the trace only when it replays a committed answer.
A replay whose server gives no ids fails, since another trace would get an honest checker named.

## What is left

In each of these the answer determines the engine's response, or nearly, so only an opening in two steps could help.

- **Profiles without `hidden_bits`,** whose answers must keep their bits, and their traces.
- **Half precision.** If an engine's numbers have 16 bits, or are such numbers scaled, the hidden bits follow from the rest (`TestTheTraceOfHalfPrecisionNumbersNeedsAReplay`). To hide bits that matter would spoil the answer.
- **Very few scores.** Guesses can be tested against the metadata's hash, at 256 times the work for each score. With up to about three, that is cheaper than a replay.
- **llama.cpp's counts of chats with images.** Each server marks an image with a random text of its own, so honest ids would differ.

A checker that skips any other replay is named, and the other two checkers' replays still decide every verdict.
