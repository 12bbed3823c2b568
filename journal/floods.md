# Floods, and what a client's bytes cost

**Its turns were replaced by [client-loops](client-loops.md).**

**The problem.** An attack sent a tap 8 MiB, of which half was empty content parts and half was trailing spaces. It took 368 s to parse. One burst of such requests had the lane fenced,
and turned an honest operator's standing to unconfirmed. To find a part's type the parser looked ahead with a second reader, and closing that reader trimmed the end of the whole body.

That was two faults. The parser was quadratic, and clients could starve the lane at all. All figures here are from four cores of a busy AMD EPYC VM, which the clients shared with the cluster.

## Finding quadratic time

The parser had fuzzers, but their inputs were far too short to be slow. `test/support/lineartest` makes two parts of an input grow, and keeps its syntax: it repeats elements, members, strings, nesting, lines and spaces.
It takes two, because the bug needed two. A ratio of timings is too noisy to fail a test on, so it only decides whether to try a larger size. The verdict is the best of three runs against 1 µs a byte, in processor time.

| Code | Result |
|---|---|
| The parser as it was | Six of the ten examples failed, and `FuzzTimeOfARequest` found the bug in 18 s from seeds with no trailing space |
| The stand-in's schemas | **A second bug.** Each `false` in an `anyOf` copied the schema around it, and was charged nothing for that: 16 ms for 8 KB, and 227 ms for 32 KB |
| Both of those after the fixes, the stand-in's prompts, whole connections, and `link`'s decoders | Nothing, in 30 s of fuzzing each |

The connections are in cleartext, so nothing checks TLS in this way. The stand-in's search for a value has a fixed limit, which took up to 38 ms to reach. So a schema is also allowed 200 ms there, and any other input 50 ms.

## Linear was not enough

We had hoped that it was. `TAPSEAL_LONG=1 go test ./test/wayout -run KeepsItsLane -v` floods an honest operator's only tap over HTTPS, while other clients send 20 requests a second.
These are for a tap of one thread, with one run each. Times are those clients' first tokens, at the median and p99, in ms.

| Flood | Connections | With the linear parser alone | Now |
|---|---|---|---|
| Malformed requests, pipelined | 1,000 | 183 of 444 refused; findings; unconfirmed | 38, 396 |
| TLS hellos, replayed | 2,000 | 259 of 467 refused or cut; findings | 28, 57 |
| HTTP/2 streams, reset at once | 200 | The audit stopped | 55, 309 |
| 200 KiB of empty parts | 300 | The audit stopped | 117, 937 |
| Streams whose clients hang up | 300 | 320, 685 | 47, 221 |
| 8 MiB of empty parts | 50 | not run | 72, 266 |
| 1 MiB of them, and a hang-up | 200 | not run | 46, 254 |
| Prompts of 2 MiB, which are answered | 20 | not run | 117, 317 |
| All at once | 4,070 | The audit stopped | 1,010, 3,566 |

In the last column no request was refused, there was no finding, and nothing was charged to the operator. The same holds with two threads, for each flood alone.

Go's scheduler has no priorities, so a replica's acknowledgement waits behind every connection that has work. These were the options. We built only the last.

| Option | |
|---|---|
| A semaphore around parsing, as the review proposed | The first three floods above hardly parse. And a tap of one thread has none to spare |
| A place that a connection holds from one read to the next | Inside `net/http` a holder can block on anything, and we cannot see when |
| The HTTP server in a process of its own, at a lower priority | The cleanest, but it adds a hop to every token |
| **Hold clients' reads back while the process is behind** | All of a client's work begins with a read, which is ours even beneath TLS and HTTP/2 |

A probe is woken through the network poller every 4 ms, so it suffers what the lane suffers. When it is late, steps wait in queues, and leave them only as fast as threads become free.
So clients can have all of the threads, but only for moments. A request of more than 256 KiB is too long for a step. It waits for one of a few places, and is dropped if its client leaves first.
One that is being parsed is not interrupted. The number of connections now has a limit too, below that on open files, so that the tap can always dial a replica.

**What it costs.** A step takes 42 ns when nothing waits, and a short request is one step. At 3,000 requests a second, in five runs each in turn, a tap took 148 to 161 µs a request,
and 138 to 186 µs with the waits compiled out. The p99 was 47 to 166 ms against 42 to 196. Those cores were too busy to show anything smaller.

**Wrong guesses.**

- At first `net/http`'s steps shared a queue with the short path's. One HTTP/2 connection can have 250 waiting, so that flood gave other clients a p99 of 8 s. They have their own queue now. Ordinary HTTP/2 clients still share it.
- At first the process counted as behind after 8 ms. With no flood, the p99 in three runs was 132, 74 and 46 ms, against 25, 23 and 51 with no waits. It now takes 50 ms to begin holding steps back. The later runs show that those may have been noise.

**What is left.** New connections are served in order. With all the floods at once, some handshakes had not finished after nine seconds. If a tap of one thread also has to wait for its core, they can outlast a probe's ten seconds, and the standing is then unconfirmed. `TestATapKeepsItsLaneAndRelaysUnderEveryFloodAtOnce` has failed so on 32 cores at load averages of 80 to 140, both with `net/http`'s HTTP/2 and with our own. [Abandoned connections now cost little](bugs/abandoned-connections-hold-up-probes.md). And clients can fill the server's room for large bodies, after which other large requests get 429.

## Two lengths

`net/http` takes `Transfer-Encoding` over `Content-Length`, merges equal lengths, and hides both facts from a handler. We could have closed every HTTP/1 connection that it serves, but that would cost
any unusual client a handshake for each request. So a check beneath it counts the lines that state a length since the last empty one, folded lines too, and fails the read at the second.

## Refusals on a tick

Under a release schedule, an operator's host could load the tap at chosen moments, and an accomplice read that from how long its own malformed requests took. Now every HTTP response waits for a tick.
We ran the review's sender and receiver for 15 s each, on loopback, with ticks of 100 ms. They and a tap of one thread had a core each. The figures are bits a second.

| The receiver times | Before | After |
|---|---|---|
| Its refusals | 701 | 1 |
| The same, with no sender | 1 | 1 |
| The answers to its HTTP/2 pings | 733 | **684** |

**So this stops that attack, and does not close the channel.** A change of five lines in the receiver restored it. Handshakes, the closing of a connection, TCP's windows and HTTP/2's own refusals are not on a tick either.
We could hold back some of those, but not the kernel's. The threat model therefore names the channel, with this rate. [Pings now wait for a tick too](http2.md#hostile-clients).
