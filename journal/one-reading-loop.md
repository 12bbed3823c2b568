# One loop for all of a gateway's streams

**The problem.** Behind a real engine a gateway spent 36 µs on a token, at 512 streams. [We had judged](engines-streams.md) that a loop would save at most 6, and left it.
But a profile of the whole gateway put 5.3 µs in `net/http`, 3.6 in the scheduler, 5.2 in acknowledging segments, and 5 in state that had left the caches. None of that is needed.
The limit is about 8 µs: 3.5 to read a socket, 1 to acknowledge, 1.1 to decode, and the rest for requests and frames. With [a shared connection](shared-connection.md) it is 2.5.

## The result

A whole cluster ran on four cores of an AMD EPYC VM, with `tapseald` as its gateway, the reference load over HTTPS, and mock vLLM servers that take a step every 20 ms. Eight such clusters ran side by side.
The figure is the gateway's processor time over 6 s, with the kernel's. The two builds ran in turn, and the new one has the other changes of its time too, such as [rests](rests.md). Every answer was right, and every sample matched.

| µs a token | 84441306 | Now | Aim |
|---|---|---|---|
| Cores that the host withheld, of four | 0.8, 0, 0.8 | 0.15, 0.6, 0.5 | |
| **Stock, 512 streams from 8 servers** | 35.3, 33.8, 35.3 | **22.4, 23.8, 25.2** | 22 |
| The same, on other cores | 37.1, 34.0, 37.3 | 22.3, 24.0, 24.9 | |
| Stock, 512 from 256 servers | 40.0, 40.1, 39.5 | 23.7, 24.4, 25.5 | |
| Stock, 32 streams | 146, 114, 137 | 101, 112, 112 | |
| Shared, 512 from 256 servers | 40.0, 40.0, 39.6 | 20.8, 20.9, 22.3 | |
| **Shared, 1,000 streams** | 23.2, 26.2, 25.1 | **11.1, 10.7, 11.2** | 10 |
| The same, on other cores | 22.2, 25.9, 24.9 | 10.9, 10.5, 10.9 | |
| **Shared, 2,000 from 16 servers** | It did not keep up | **7.6, 7.3, 7.7** | 7 |
| The first token's median at 512 stock streams, in ms | 81, 22, 42 | 20, 22, 26 | 2 more |

**These runs miss the three aims, by 1 to 15%.** The host withheld time in each of the new build's. In two runs of the next table it withheld none, and those gave 21.0 and 19.5, and 8.0 to 9.1. But [another series](shared-connection.md) with none withheld gave 11.5 to 12.2, and 8.3 to 8.9 at 2,000 streams. So the host's state moves these figures by more than the miss, and we cannot claim that the aims are met.
The release has no shared connection, and its rows are for stock streams. From 1,000 of those its cores were nearly full, which makes larger frames and so lowers its figure.

The evidence is the same. On a real llama.cpp and a real vLLM, the release and this build gave the same hashes for all of the release's 12 and 15 known answers.

To measure it with what is in the repository, see [deployed-path](deployed-path.md).

## The design

| Part | File in `internal/engine` | Rule |
|---|---|---|
| The connection | `conn.go`, `framing.go` | The library writes the request and reads the head. We dial, and take the chunks off. TLS lies on `core/nonblock`, as in the tap |
| Who reads | `stream.go`, `feed.go` | The exchange's goroutine reads up to the first output. Then it lends the stream to the loop, and sleeps. One parser serves both |
| When | `loop.go` | A gateway's round reads first. The loop also reads by itself, and then rests for 16 times as long as that took, but at most 2 ms |
| Handing over | `pass.go` | In batches of 32, whose state is first fetched in tight loops |
| Acknowledging | `acks.go` | Every second token, for servers that are known to send at once |

- **The first token does not wait for the loop,** on a connection of its own. The first event may have to wait for a check of the server, so it needs a goroutine anyway.
- **Nobody has to call the loop.** So replayers, `engine check` and the bare server use it too, and a gateway whose vaults have stalled goes on reading. A light load is read at once, and so is any load on a fake clock.
- **No stream holds up the others.** A pass takes 256 KiB of a connection, and leaves more to a goroutine. An event of 64 KiB, a schema's check, log-probabilities and long stop strings stay with the exchange. From 256 ready connections, up to three more threads join a pass.
- **Our lateness is no silence.** A watchdog has the loop read before each of its looks. A stream tells it of a token at most 128 times in a timeout, and it allows that much more if there were others.

## Each change by itself

Each row takes one change out of the finished loop. The figures are the gateway's µs a token, in three runs of all rows at once, and the rows changed cores between runs. In the first the host withheld half a core of each four.

| | Stock, 512 streams | Shared, 1,000 streams |
|---|---|---|
| **All** | **25.2, 21.0, 19.5** | **11.5, 8.0, 8.6,** and 11.6, 9.0, 9.1 |
| Acknowledge each token | 28.9, 24.8, 26.2 | |
| No rest between passes | 26.4, 23.6, 24.0 | |
| Tell the watchdog of each token | 26.7, 23.4, 23.2 | 12.9, 10.0, 9.8 |
| No batches: read one socket, take its token | 26.6, 22.5, 21.8 | |
| Batches, but no fetching ahead | 27.1, 21.8, 20.2 | 12.6, 10.0, 8.3 |
| `read` in place of `recvfrom` | 26.6, 21.1, 22.2 | |
| Each piece through all the closures of `job.go` | | 12.1, 10.0, 9.4 |

Equal builds differ by up to 1 µs, so the last three rows are near the noise. Profiles agree with their sign.

## What we tried and dropped

| | Result |
|---|---|
| A rest of 4 ms, and 64 times the pass | 25.5, 20.4, 20.3 and 11.1, 9.6, 9.1: no gain. On a shared connection first tokens came 1 to 2 ms later |
| Fetching the gateway's own state ahead too, through a new field of `link.Exchange` | 11.8, 9.7, 7.4 and 11.6, 9.0, 9.2: no gain, though those two misses were 5% of a profile on a busy machine |
| The library's reader of chunks | Not built. Its errors are final, so it needs a coroutine and a buffer for each stream, and cold stacks are what we set out to avoid. Ours has 100 lines, and a fuzzer compares the two |
| Only the round reads | Not built. Rounds come when a frame is due, and none is due until something has been read |

## Wrong guesses

- **We expected the loop itself to be most of the gain.** Alone, on a busy machine, it went from 38.9 to 34.9. The goroutines' cost had largely been cache misses, and those only moved to whoever touched the state first. The loop's worth is that it makes batches possible.
- **We took delayed acknowledgements for a setting of the socket.** The kernel drops it whenever a segment has waited 40 ms, which any pause of an engine brings about. Set once, acknowledging was still 11% of a profile. Set again after each pause, it was 5%.
  That rule of the kernel also protects a sender with Nagle's algorithm, so we keep its effect: a stream that pauses just after we have asked is not asked again.

## What it cost

- **Behind a router that uses Nagle's algorithm and passes on the engine's `Server` header,** each answer has one early pause. We measured 25 ms at a token in 20 ms, and 35 ms at one in 5. With any other header, or without that algorithm, no token was 4 ms late.
- Tokens after the first wait up to 2 ms for a busy loop, unless a round comes sooner. On a shared connection the first does too.
- Over loopback, an acknowledgement that the kernel sends as a segment arrives is charged to the sender. So some of that row's gain has only left the gateway's account. On a real network that host still sends one for two tokens.

## What stands in the way

A profile at 512 stock streams, on a busy machine and before the rests, has no large item left.

| | Share |
|---|---|
| Reading sockets, with acknowledgements; finding which | 13%; 5% |
| Decoding; checks, hashing and handing to the frame | 7%; 14% |
| Each request: its connection and head; its body, placement and first event; retaining its prompt | 8%; 8%; 6% |
| Frames, the vaults and the link | 20% |
| The scheduler, and the rest | 19% |

Only the first two rows grow with tokens. The others are paid for each request or round, so they shrink with more streams, and the limit was counted at 2,600.
