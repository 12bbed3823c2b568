# The link's HTTP server

**Its hand-over to `net/http` was replaced by [small-tap](small-tap.md).**

**The problem.** Every request and every release crosses a tap's HTTP server, and a tap must hold many thousands of slow streams.
The targets are twice nginx's CPU for an unstreamed request, and 32 KB for an open stream. The first version ran on `net/http`,
where the HTTP server alone took more than both: about 170 µs where nginx takes 62, and 33 KB.

It also has to stay a server that one can put on the internet: TLS, HTTP/2, and clients that stall, lie or vanish.

## The options

Each server ran in front of an engine that does no work and emits in bursts every 2 ms, as a tap does. All use the same JSON parser.
`go run ./httpservers` in `experiments/` prints these columns. The figures are medians of three runs at 20,000 requests a second, on a
32-core AMD EPYC VM whose host was busy; runs differed by a tenth, and once by a third. Trust the ratios: on a busy 2.3 GHz Xeon the chosen server took 63 µs.

| | µs a request: reference | unstreamed | a third unruly | the others' p99 then, ms | µs a paced release | KB a stream, live / resident |
|---|---|---|---|---|---|---|
| `net/http` | 192 | 172 | 270 | 16-279 | 18.4 | 27 / 33 |
| fasthttp v1.80 | 150 | **112** | 572 | 678-4,514 | 19.0 | 33 / 37 |
| **A short path of our own, before `net/http`** | **130** | 121 | **194** | **11-65** | **12.8** | **7 / 10** |
| `net/http`, TLS | 191 (one run) | 178 (two) | | | 23.3 | 38 / 81 |
| `net/http`, HTTP/2 | 340 | | | | 58 | 22 / 34 |

The other TLS runs drowned in handshakes, which was the generator's fault: see `load.md`.

**fasthttp** was the expected winner, and it is the cheapest at what it is built for: one request, one response. It lost on the rest.
A stream takes a second goroutine and a pipe. It cannot tell that a waiting client has left, so the 19% of requests that were unstreamed
went on generating after their clients had gone. As set up here it allocates a body's declared size before the body arrives, and one unruly
client in twelve declares 8 MiB and stalls. And it has no HTTP/2, so `net/http` would have had to stay as well. It is in `experiments/httpservers`.

**Our own path** is safe to own because it is not an HTTP server. It recognises one shape: a `POST` to `/v1/chat/completions` or `/v1/responses`, with its whole head
in the first read, one declared length, and only printable headers. It rejects no head. At anything else it gives the connection, with the
bytes that it has read, to `net/http`, for good. So chunked bodies, `Expect`, pipelining and every ambiguity are still the standard library's to judge,
and a fuzzer holds that `net/http` reads each head that we accept in the same way. `tapseal_http_general_connections_total` counts those that leave.

A connection's goroutine only reads. After starting a call it goes back to waiting for the next request, which is also how it sees a client leave.
It borrows a buffer only once there are bytes. That took a stream from 33 KB to 10.

## Who writes a release

| | µs a request | µs a paced release |
|---|---|---|
| A goroutine for each release | 142 | 14.2 |
| **A queue, with one writer for every 16 waiting** ([since changed](paced-streams.md)) | 130 | 12.8 |
| The backend's own goroutine, without blocking | 122 | 11.0 |

Writing in place is the cheapest, and we did not take it. A link has one releasing goroutine, so at 11 µs a write it would stop at 90,000 releases
a second, or 4,500 streams at 20 tokens a second. The queue spreads a large frame over the cores, and under overload it merges a stream's waiting
releases into one write. The two losers are one-line changes to `reply.wake`, and are not kept.

## Parsing

The request is read once with `jsontext`, the tokenizer of Go's coming `encoding/json/v2`, which rejects duplicate names, invalid UTF-8 and lone
surrogates. `encoding/json` accepts all three and ignores case in names, so a tap and a verifier could disagree about what was asked. A 4.6 KB request
takes about 10 µs and two allocations. Fields that would change the answer are refused unless they have their neutral value, such as `n: 1`.

## Where that leaves the targets

From `go run ./table -rows nginx,memory -rate 25000`, three runs on the same EPYC, quiet, with the whole tap and not only its server:

- **Memory is met**: 16-17 KB a stream, dividing all of a tap's resident memory among 14,700. With TLS on the tap it was not, until [the short path served TLS](https.md).
- **CPU is missed**: 167-174 µs against nginx's 61-65, which is 2.6 to 2.8 times. A profile has no peak left. With some overlap, it is system calls 21%, JSON 14%, the scheduler 12%,
  allocation 10%, SHA-256 8%, gRPC and its TLS 16%. nginx does the first alone. The next steps would be a string scanner that takes eight bytes at a
  time, and a link that encodes each prompt straight into its TLS record. Neither is likely to be enough by itself.

## What went wrong

- A refused upload was simply cut off. Clients that read nothing until they have sent everything saw a broken pipe, not the 413. The rest is now read and dropped.
- The guess was that writing releases would dominate. Parsing costs as much, and below saturation so does waking threads: on the Xeon the same server took 63 µs a request with 32 threads and 47 with two.
