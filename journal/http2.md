# HTTP/2

**The problem.** curl, Go, browsers and most proxies choose HTTP/2 when a link offers it. Those connections went to `net/http`, and no figure of ours described them, because the generator spoke only HTTP/1.1.
Once it spoke both, the taps took 13 to 14 cores for 2,625 requests a second at a real model's pace, and the first token took half a second at p99.

## The generator

`tapseal load --http2 --streams N` lets up to N requests share a connection. Two stand for many small clients, and the default of 100 for a few proxies. The schedule and the checks are those of HTTP/1.1.
A connection's one reader checks its streams' events and receipts in place, so the generator takes no more processor time than it does for HTTP/1.1. Unruly clients keep to HTTP/1.1.

## The roofline

At 50 tokens a second, 2,625 requests a second are about 440,000 streamed tokens. A write to a socket costs about 10 µs, and encrypting a token's 200 bytes a fiftieth of that.
So a connection with one stream cannot be cheaper than HTTP/1.1, at 4 to 5 cores for the writes. But a frame releases a token for a quarter or so of a link's streams at once. A connection with 100 streams can take those 25 in one write,
which leaves 0.2 cores. HTTP/2 should therefore be the cheaper protocol, and what remains is the tap's work for each piece and each frame.

## The options

These are from a VM with 32 AMD EPYC cores, with 8 HTTPS links, 4 replicas, draws, and one run of 6 s each. The host was busy, so trust the cores more than the times.

    tapseal up --dir D --https --taps 8 --pace 50
    tapseal load --dir D --rate 2625 --pace 50 --warmup 8s --duration 6s --http2 --streams 100

| 2,625 a second, at 50 tokens a second | Streams | Taps' cores, user and system | First token, p50 and p99, ms | Cores stolen |
|---|---|---|---|---|
| `net/http` | 100 | 9.8 + 3.0 | 64, 431 | 1.4 |
| | 2 | 10.0 + 4.2 | 115, 636 | 0.1 |
| The same server, with writes merged for 1 ms | 100 | 10.7 + 1.2 | 37, 303 | 1.3 |
| HTTP/1.1, which is what preferring it in the handshake would give | 1 | 3.3 + 5.2 | 44, 192 | 0.9 |
| **Our own streams, on `x/net`'s framer** | 100 | **2.6 + 1.1** | 17, 40 | 1.6 |
| | 2 | 3.6 + 4.3 | 26, 210 | 0.3 |

Flat out, at 30,000 a second, the host stole 2.6 to 5 cores. Every variant was overloaded, HTTP/1.1 too, and up to a quarter of the requests were refused. So these are only rough figures for the taps' microseconds for each answer.

| `net/http`: 100 streams, 2 | Merged | HTTP/1.1 | Ours: 100 streams, 2 |
|---|---|---|---|
| 274, 251 | 306 | 153 | 172, 171 |

The bare server gains as well. At that rate, on a quiet host, it went from 19.1 cores to 12.4, and from 12.8 ms at p99 to 3.7.

**Against the target** of 25 ms added at p99, the paced run with 100 streams added 36 ms to the first token, 27 to the longest gap and 26 to the total, and so missed it. The runs with 2 streams, and those flat out, missed it by far, as HTTP/1.1 did beside them.

**Tuning the stock server** removes system calls, and they were the smaller part. Each write passes from the handler to the connection's goroutine, to a writer and back, and that cannot be changed from outside. It is kept in `experiments/stockhttp2`.

**Preferring HTTP/1.1** is a change of one line, and we nearly took it. But a browser would get six streams, a proxy would need a connection and a handshake for each stream, and a client that offers only HTTP/2 would still be slow.
The stock server would stay in the tap for that client, with its channel. And it is not the fastest way.

**Our own streams** won. [We had said](https.md#serve-tls-or-delete-the-short-path) that a server of our own would not keep the tap small, and it does cost 760 lines. In return no client reaches `net/http`'s HTTP/2 server.
The parsing of frames and headers is not ours: it is the framer and HPACK that gRPC already brings into the tap. A connection cannot be handed over midway, as on the short path, because of HPACK's tables. So this server answers every request.
It has no push and no priorities, and its receiving windows are so large that only the reservations limit an upload.

At first each connection had a writing goroutine, with a deadline for each write. With one stream on a connection, the deadlines were 6% of a tap's profile, and waking and parking the writers 11%. The short path's shared writers need neither.

## Hostile clients

| A client that | Meets |
|---|---|
| cancels each request as it sends it | A request is started only after the frames that came with it, so it costs no exchange |
| cancels later, or makes the server do so | After 250 cancellations, its connection is read no faster than 500 a second |
| packs thousands of bytes of headers into a few | A limit of 16 KiB, and a [turn](floods.md) for each frame |
| sends pings or settings, and reads nothing | It is not read while it has a backlog, and is hung up on |
| stalls an upload, or keeps a window shut | The timeouts of HTTP/1.1, for that stream alone |
| changes its windows again and again | Constant work, since a stream keeps only its difference from the initial window |
| times the answers to its pings | Under a release schedule they wait for a tick. Handshakes and TCP still do not, so [the channel](floods.md#refusals-on-a-tick) is still open |

The first row was a mistake of ours. We began with the limit on cancellations alone, and in the flood of resets 11 of 225 ordinary requests were refused, since 200 connections could each start 250 exchanges at once.
`net/http` had avoided that by accident: its handlers ran too late. Now none is refused, and the first token takes 56 and 393 ms on one thread, where it took 55 and 309.

Requests that are cancelled later do reach the gateway, and are then a surge like any other. `go test ./test/wayout -run FloodsOfHTTP2` floods a tap so, and in two other ways, and it keeps its lane and gets no finding.
But under the late resets it refused 8% of the ordinary requests with one thread and 21% with two. The stock server, which is too slow to start most of the flood's requests, refused none, with a p99 of 0.5 and 2.9 s against our 3.0 and 1.6.

h2spec passes 138 of its 145 cases. Two want an error for data on a closed stream, which we ignore. Two concern priorities, which RFC 9113 has dropped. Two send a wrong length to a path that is refused before its body is read.
One sends a wrong preface, which we refuse in HTTP/1.1. We also tried Node, Chromium and curl, which lost the 413 for a large upload for as long as we followed that with a reset, as the protocol allows.
