# A format that any engine fits

## The problem

Version 1 committed three bytes for each token: the stand-in's batch size, and the token's length. The tap checked that those lengths added up to the text. A real engine
fits none of that. It has tokens with no text, stop strings that are trimmed, reasoning and tool calls, and its own count of tokens. A review found that no real engine
could be audited, and that 27 of 48 quick-start cases of client libraries were refused.

The same review got two leaks out of the format. The batch sizes carried 28 KB in one opening. And on a quiet link, the sizes of frames picked the right prompt out of
10,000 guesses. So everything was changed at once, since each change of format breaks every verifier.

Unless a figure is given, the options below were compared by reasoning and not built.

## Output: markers in one string

| Option | For | Against |
|---|---|---|
| A list of typed events in each piece | Obvious | Joining, splitting, hashing, storing and drawing a byte all have to know about events. Two neighbouring events of one kind must hash like one |
| A hash for each kind | No order to agree on | The order of reasoning and content would be the operator's free choice, and not replayed |
| **One string, with a marker where the kind changes** | Everything below the API still handles plain bytes. Plain content is its own encoding, so the usual check is one `utf8.Valid` | There must be exactly one encoding, which the tap has to enforce |

The markers are bytes that UTF-8 never uses. An unstreamed response has no place for the order of its parts, so an unstreamed answer must be *collated*, and one that is cut short
has no output at all. That also took a kind of filler away: output that is recorded and never sent.

The token counts reach the client, so they are output. They are hashed with the text, and count as 12 bytes in the draw. Without that, an empty answer would have
carried 96 bits that no sample could ever fall on.

## The engine's state, in an answer that never ends

Version 1 hashed the model's state only into the last piece. Samples by byte, which are half of them, usually stop before that. So does every stream whose connection is lost.

| Option | Cost for a paced token of 4 bytes |
|---|---|
| The whole running hash in every piece | 32 random bytes. The vaults must keep them, since opening one piece needs the leaves of all the others in its frame |
| The hash at tokens 1, 2, 4, 8 and so on | Almost nothing, but up to half of a prefix is not covered |
| **A few bits of the running hash for each token** | One byte for the stand-in, of which six bits are hash for the first four tokens, and two after that. Once the state is wrong, each further token exposes it with odds of at least 3 in 4 |

The operator says how much metadata goes with a prefix, so it could have said "none". A replay therefore insists on the metadata of all but the prefix's last piece.
Our first idea was to demand that a prefix end exactly where a piece of the replay ends. That would accuse an honest operator whose engine merges deltas when its reader is slow,
as vLLM's documents say that it does.

## Padding: the frame, not the piece

Padding each piece to 32 bytes would multiply a paced link's bytes by eight, however busy it is, and the bound on the *share* of bad output would be eight times worse.
But the office never sees a piece's size, only a frame's. So only the frame is padded, to 32, 64, 128 or a multiple of 256 bytes. On a busy link that is a few percent.
The padding belongs to the frame's last leaf with output, so the rules of the draw did not change.

The number of frames still shows, and on a quiet link that is the number of tokens. The [threat model](../docs/inspect/threat-model.md) has what that gives away.

## The tap's nonce

An operator that can vary anything in a frame can try variations until a receipt spells out some bits. So the tap draws a nonce after the frame has come. It blinds each
metadata hash with it, and shuffles the leaves by it. The nonce is in the record, because the vaults need it to rebuild the leaves.

- Blinding by XOR would have been free. But two clients in one frame could cancel the nonce between their receipts.
- Sorting the leaves by digest needs no shuffle to be specified. But a vault would then have to hash a whole frame just to learn which exchange a byte is in.
- Blinding costs one more hash for each piece. Moving the sizes into one leaf of their own gave that back, and took the piece's size out of the receipt.

## What we got wrong

Specifying the format afresh found five holes. The worst was that exchange records reused their frame's nonce. They thereby published the frame's leaves,
and the unpadded sizes of a small frame could be found from its root by trial. Another was that a replay whose *own* engine gave up counted against the operator.

We also judged six bits of hash a token to be cheap. They are not, since nothing else about a token is incompressible. These are the bytes in the vaults for each byte of text, at 200
requests a second over four links, on quiet machines of 8 cores (`TAPSEAL_LONG=1 go test -v -run AQuietCluster ./test/retention`):

| | Unpaced (limit 0.75) | 20 tokens a second (limit 1.00) |
|---|---|---|
| Version 1 | 0.644 | 0.938 |
| Six bits for every token | | **1.034** |
| And a piece's flags and two lengths stored in one byte | 0.700 | **1.002 to 1.009** |
| And two bits for every token after the fourth | 0.651, 0.654 | 0.979, 0.979 |

The adapter for real engines commits more than that for each token. What it stores has not been measured.

## What it cost the main number

Nothing that we can measure. Each row has three runs of each version in turn, on 32 AMD EPYC cores with 8 links. The host had other tenants, and neither version kept within 25 ms in any run,
so the CPU figures say more than the latencies. The first row is the new format alone. The others also have the [one way out](one-way-out.md) and the seals with reports.

| Command | | Version 1 | Version 2 |
|---|---|---|---|
| `tapseal bench --taps 8 --rate 20000` | CPU a request, µs | 1,159, 1,096, 1,084 | 1,102, 1,092, 1,067 |
| | First token added at p99, ms | 1,739, 101, 92 | 85, 88, 103 |
| `tapseal bench --taps 8 --rate 15000 -- --samples 3000` | CPU a request, µs | 1,542, 1,499, 1,474 | 1,495, 1,449, 1,475 |
| | of which the taps' | 202, 204, 200 | **220, 215, 218** |
| | First token added at p99, ms | 105, 81, 95 | 116, 91, 93 |
| `tapseal load --rate 15000`, on `up --https --taps 8 --epoch 20s --samples 3000 --deadline 60s` | First token at p99, ms | 2,556, 209, 57 | 220, 305, 95 |
| | From the seal to the last of 3,000 verdicts, s | 17.8, 10.3, 11.5 | 11.6, 10.9, 10.7 |

With that many samples the taps use 8% more and the vaults less, which fits the taps now checking and encrypting the openings.
