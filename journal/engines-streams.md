# What a real engine's stream costs a gateway

**A loop and a shared connection were built later: see [one-reading-loop](one-reading-loop.md).**

**The problem.** The stand-in runs inside the gateway, so no benchmark paid for HTTP, server-sent events or JSON. [One run with llama-server](sizing.md) put those at 50 µs a token.
We wanted that several times cheaper. **It is 10 to 30% cheaper,** and about twice what it costs only to read the sockets.

## The account

    go test ./internal/engine -run '^$' -bench 'PacedStreams|ReadingEvents' -benchtime 2x

Another process replays recorded streams of llama.cpp and vLLM, at 50 tokens a second each. An event has 600 to 800 bytes, of which the text is two or three. The figure is all of the adapter's processor time, with the kernel's and the connection for each request.
These are from two cores of a busy Xeon VM, with llama.cpp's stream, and the builds in turn. vLLM's stream cost about the same.

| µs a token | 32 streams | 512 streams |
|---|---|---|
| The JSON library decodes each event | 39, 46, 40 | 31, 33, 31 |
| **The usual event is decoded by hand** | 31, 32, 28 | 24, 23, 22 |
| Only reading the bodies through `net/http`, in one run | 16 | 13.5 |
| Only reading the sockets, with a goroutine for each | 12 | 10.4 |
| The same, in one loop over `epoll` | 11 | 7.5 |

On a VM of AMD EPYC cores that ran nothing else, with four cores for each row, wake-ups are dearer:

| µs a token, three runs in turn | The library | By hand |
|---|---|---|
| llama.cpp, 32 streams | 67, 65, 70 | 52, 47, 50 |
| 512 streams | 46, 48, 44 | 36, 34, 35 |
| vLLM, 32 streams | 62, 68, 79 | 53, 54, 58 |
| 512 streams | 41, 44, 40 | 34, 36, 36 |

On the Xeon, the library took 39% of the profile, reading 30% and the scheduler 12%. With everything in the caches, an event went from 10.5 µs to 3.4, and from ten allocations to four.

**A wrong guess.** We expected decoding to be nearly all of it. But a stream wakes once in 20 ms, and finds its socket, its stack and a dozen layers of state out of the caches. The kernel also acknowledges segments during the read, which over loopback includes the sender's side.

## The decoder

[event.go](../internal/engine/event.go) either gives exactly the library's result, or gives up and calls the library. So no check was moved or lost. It gives up at an answer's end, an error, white space, or anything malformed.
The tests compare the two on every edit of one byte in real events, on every member that the Go type has, alone and repeated, and under a fuzzer. A member that is added to the type and not to the decoder fails them.

## What stands in the way

| Not built | Why |
|---|---|
| One loop for all streams, with HTTP of our own | By the table it saves at most 6 µs more. It would duplicate chunked bodies, TLS, timeouts and cancelling, and an answer's checks may block |
| Reading two tokens at a time | It halves the cost, and adds 20 ms to every other token |
| Many answers on one connection, in one message for each step of the engine | That alone would be several times cheaper, for the engine too. It needs a protocol that stock engines lack |

At the reference load of 8.4 million tokens a second, 22 to 35 µs is 190 to 300 cores, or one for 40 to 65 accelerators. That is several times the rest of the audit. Any proxy that reads the streams pays the lower rows of the table.
`tapseal size` still allows 50 µs, since that is the only figure from a whole gateway and a real engine.
