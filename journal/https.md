# HTTPS on the short path

**The problem.** [The short path](http-server.md) served only cleartext, and a real link uses HTTPS. So the figures described code that no deployment ran. Over HTTPS, at 50 tokens
a second, a tap spent 0.95 of nginx's CPU on a token, and 100 KB on an open stream. The targets were 0.7 and 32 KB.

All figures are from a 32-core AMD EPYC VM, with one link, 500 streamed requests a second and about 2,190 open streams. In `experiments/`, this prints them:

    go run ./table -rows streams -duration 6s

nginx runs in front of the bare server, with the same certificate, cipher and requests. It gets four processes, because one would be saturated, and would save work by merging tokens.
Memory is the tap's peak resident size, less its size when idle, divided among the streams. An epoch ends every five seconds, and since `81159ce` its openings pass through the tap too.

| Three runs each, in turn | µs a token | nginx, µs | Ratio | KB a stream | Idle and peak, MB |
|---|---|---|---|---|---|
| `81159ce`: TLS through `net/http` | 24.7, 23.1, 22.0 | 26.0, 23.6, 23.9 | 0.95, 0.98, 0.92 | 100, 100, 99 | 28, 248 |
| TLS on the short path | 18.1, 16.6, 19.1 | 24.1, 22.9, 24.3 | 0.75, 0.72, **0.79** | 30.8, 29.7, **31.7** | 39, 108 |
| The same with longer rounds at the gateway, on a busier host, not in turn with the others | 18.6, 18.1, 19.2 | 27.9, 29.7, 27.4 | 0.67, 0.61, 0.70 | **37.1**, 33.8, 34.9 | 38, 120 |

The ratio moves more with nginx's cost than with the tap's, so by the worse runs **CPU is missed**. **Memory is missed** as well, narrowly, since frames became larger.
The idle process has also grown by 10 MB since `81159ce`. Counting all of the peak, a stream has 55 KB, where it had 113.

## Serve TLS, or delete the short path

Deleting it would have left the first row. So every connection now starts on the short path, which does the handshake itself, and it takes the Responses API as well as chat.
`net/http` still gets what it always got: HTTP/2, and any request that is at all unusual. A connection that goes there stays there, even if it only listed the models.

That leaves out clients which choose HTTP/2, such as browsers, curl and Go's. A release [costs three or four times as much](http-server.md#the-options) for them, and nothing here measures or improves that.
The tap could prefer HTTP/1.1 in the handshake, but a browser would then be limited to six streams. Writing an HTTP/2 server of our own would not keep the tap small. [Later we did](http2.md).

The shared writers must never block, and `crypto/tls` cannot resume a record that was half written. So beneath it lies a socket whose `Write` takes everything, and keeps a backlog if the kernel is full.
A client can make TLS write by sending key updates, so the socket reads nothing while it has a backlog.

One thing changed for clients. A connection that completes its handshake and then says nothing, or stops within a record, is closed after two minutes, like any idle one, and no longer after ten seconds.

## Where the memory was

| | What we did |
|---|---|
| `net/http` has two goroutines and two buffers for each request | The short path has one goroutine, and no buffer |
| The handshake leaves a large stack | A new goroutine takes over after it |
| `crypto/tls` keeps a buffer for the largest record that it has read: 38 KB after a long prompt | Nothing, [any more](#we-no-longer-touch-that-buffer) |
| The collector's headroom was the memory in use, plus a ballast of 48 MB | A tap's headroom is now what it allocates in a second, and at least half of what is in use. Flat out, it has the 48 MB again |

We had believed that the ballast takes no physical memory. But one idle tap had 63 MB of anonymous memory resident, where 15 is usual. Presumably the runtime had cleared the ballast.

## We no longer touch that buffer

`crypto/tls` has no API for its buffer. The figures above were taken when we reached the private field by reflection, lent it memory from a pool, and took that back when it was empty.
That was a mistake. The same pool held other users' decrypted requests, and the trick was safe only while `crypto/tls` kept no slice of its buffer after a read that timed out.
Nothing promises that, and our guard checked only the field's name and type. We saw no failure, but one would have put one user's text on another's connection.

So it is gone, and `test/lint` forbids its like. This is the price, in heap for each open stream at both of its ends, with Go 1.26.8. It is what `go test ./core/api -run KeepsNoCopy -v -count 3` logs, with either size of prompt:

| Prompt | With reflection | Without |
|---|---|---|
| 2 KiB | 12.7 to 13.1 KB | 18.1 to 18.7 KB |
| 40 KiB | 12.1 to 12.7 KB | 54.7 to 54.9 KB |

At worst that is 92 MB more for the 2,190 streams above. We weighed two other ways, and built neither. A record layer of our own would put home-made cryptography in the sealed box.
Kernel TLS needs the keys, which Go gives out only through its debugging log, and our kernel lacks the module.

## Where the CPU is

| Share of a tap's profile | |
|---|---|
| `write`, once for each token. On loopback that includes receiving the packet, and waking the client | 55% |
| Handing pieces to their calls, and encoding them | 11% |
| Reading, hashing and committing frames | 8% |
| Encryption | 5% |
| The rest of the writers | 10% |
| The scheduler, new requests and their handshakes | 11% |

Little of that looks like computing. The time is on the first instructions that touch a socket or a stream, which another core touched 20 ms before. We looked for ways to avoid the writes.

- **Two tokens in one write** would halve them, and add 20 ms to every other token, of the 25 allowed. An accord that wants that trade has [the release schedule](signalling.md#latency-and-processor-time-by-tick).
- **A whole burst in one system call, with `io_uring`.** `go run ./socketwrites` compares it with the alternatives, in µs a token over three runs: `write` 9.9, 8.0, 7.7; a raw `sendto` 8.1, 7.1, 8.1; `io_uring` **5.1, 4.6, 4.9**.
  We had expected no gain, since the packets are the same. Part of it seems to be that the sender is preempted less often by the readers that it wakes, which would not happen if they were on other machines.
  If all of it carried over, the ratio would be about 0.6. We did not take it. Recent container runtimes' default seccomp profiles, which our chart uses, forbid `io_uring` because of its record of kernel exploits.
  So it would be a second way of writing that most deployments do not run, in the one box that both parties must trust.
- **Keeping each stream on one of three writers, each locked to its thread**, so that its socket stays in one core's cache: 19.8, 19.6 and 18.7 µs a token, against 18.6, 18.1 and 19.2 in turn with it.
- **A raw `sendto`, and touching sixteen streams' memory at once** so that the misses overlap: 18.2, 20.1 and 19.0, in the same runs. Neither of these two gained anything. They were sketches of a few lines, measured after a shorter warm-up, and are not kept.
