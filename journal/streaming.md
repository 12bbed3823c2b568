# Streaming without releasing an uncommitted byte

**The problem.** Most answers are streamed. No byte may reach a client before it is retained and committed, and the Accord's
fleet makes 8.4 million tokens a second. Each token is a release that somebody is waiting for.

## The options

| Option | Records a second | What goes wrong |
|---|---|---|
| Buffer the answer, commit once | 40,000 | It is not streaming: at 20 tokens a second, the first word comes after ten seconds. |
| Stream at once, commit at the end | 40,000 | The operator cuts the connection just before the end, and those bytes are in no draw. |
| A record for each release | up to 8.4 million | 700 MB a second into every replica, and 2.5 TB an hour. |
| **A record for each frame** | 40,000, plus one a frame | A sample by byte needs the frame's list of leaves in its opening. |

A frame is whatever one connection's exchanges produced since the last frame. Its record holds the root over each piece's running
digest and size. The replicas' load then follows requests and time, never tokens.

Frames also removed the hard case. When a tap dies in mid-stream there is no exchange record, and at first that seemed to need a
recovery protocol. It needs nothing: every released byte is in a frame record, and half of the draw is over those.

## Both built

`experiments/commitpath` has the record for each release, at its best: no tree in the tap, one record for a last piece and its exchange, and still only one
signature a frame. Four writers hash prompts and pieces of the reference load's sizes as a tap does, every 4 ms, and append to three real replicas
(`go run ./commitpath releases --writers 4 --rate 4000 --duration 5s`). The pieces are synthetic, and neither design makes receipts. On a 32-core Xeon VM at
2.3 GHz with a load average above 100, so the CPU figures are rough and the latencies rougher:

| Streams | A record for each | Records a request | Bytes a request, at each replica | Tap, µs a request | Three replicas, µs a request | p50 to commit, ms |
|---|---|---|---|---|---|---|
| Unpaced: first token, then the rest | frame | 1.25 | 104 | 60 | 152 | 11 |
| | release | 1.8 | 149 | 54 | 136 | 11 |
| Unpaced: 16 tokens a piece | frame | 1.25 | 104 | 73 | 155 | 9 |
| | release | 11.9 | 987 | 82 | 205 | 9 |
| 20 tokens/s | **frame** | **1.25** | **104** | **260** | **153** | 18 |
| | release | 169 | 14,000 | 354 | 609 | 79 |

Bytes are records times their 83 bytes. An earlier run at 2,000 requests/s agreed for paced streams (302 and 241 µs against 396 and 662), and could not tell the unpaced ones apart.

Against a model that answers at once, frames gain nothing: the cost is in batches, which both designs have as many of. At a real model's pace a replica's
work does not change with frames, and with releases it is four times the CPU and 135 times the bytes. That is more than twice the text itself, at every replica,
and 560 MB a second at the full rate. (The estimate above forgot that a fifth of answers are unstreamed.) What frames do not save is the tap's hashing: a digest for
every piece, about 1.2 µs, is most of its cost here in either design.

## One wait, in one place

A piece passes four stages that could each wait to fill a batch: gateway, vault, tap, replica. Waits add up, and only the first is
useful, because its batch stays whole through the rest. So the gateway alone spaces its frames. Vaults and replicas sync whatever has piled
up, the tap sends at once, and all stages are pipelined: frame *n* + 1 is being retained while *n* is being committed.

For the same reason a tap stays with one gateway while that one is well. Spreading exchanges evenly over two would double the frames,
and with them the stripes, syncs and signatures, for the same traffic.

## Ending is the subtle part

- **A client goes away.** The obvious move is to forget the exchange. But frames already on their way still have pieces of it, and the vault
  holds those frames whole. If the tap skipped a piece, the frame's root would not match what the operator can open, and an honest operator would
  be accused. So a cancelled exchange is hashed up to its last piece, and only its release stops.
- **A frame cannot be committed in time.** The client gets an error. The records may still commit later, as may later pieces, but none is
  released to that client, because its text would have a hole.
- **A frame breaks the protocol.** All of it is checked before any of it is hashed. Otherwise a bad last piece would leave earlier
  exchanges' hashes ahead of their records.
- **The gateway wants to stop an exchange.** Only the engine may end one that has text, since the last piece carries the model's real state.
  A gateway that made up an ending would earn itself a mismatch. It can cancel, or drop the connection.

`test/link` plays the gateway frame by frame against a real tap and real replicas, for the first three.
