# Closing a connection

## The problem

The tap took an answer for delivered once a buffer had it. HTTP/1.1 had three ways to close, and only its own errors closed in stages. HTTP/2 had a fourth, and a goroutine that held a drain. So [a routine closing reset its last answer](bugs/closing-resets-its-answer.md), and [a restart cut what HAProxy still held](bugs/restart-cuts-what-haproxy-holds.md).

Now `core/api/closing.go` has the one way: say so, shut the writing side, discard what comes, and close when the client does. One function, `delivering`, says how long to wait otherwise, both for a socket and for a drain.

## When has an answer arrived?

The kernel says what its peer has acknowledged. That is enough for a direct client. A balancer acknowledges megabytes that it has yet to pass on.

| Option | Result |
|---|---|
| Watch the balancer's TCP window | On paper: it is not announced while it is wide, nor after our FIN |
| Shrink HAProxy's receive buffer | On paper: a paused reader still loses the last 100 kB, and other balancers are not helped |
| Wait until every client has closed | On paper: Python's and Java's pools do not look at an idle connection, so nearly every drain would take its 15 minutes |
| Shut each idle connection when the drain begins | On paper: each is a closing that a request can cross, under full load |
| **Wait for a sign, or for a time that fits the size** | Chosen. Idle connections are shut only at the moment when the tap would otherwise have exited |

Outside a drain only a socket is at stake, so an HTTP/2 client gets the hour that any paused reader does.

The signs are the client's closing, its next request in HTTP/1.1, and the answer to a ping in HTTP/2. A new stream is no sign there, since a download may still be going on beside it. A ping goes with a response after each MiB, so that an idle client has little unconfirmed.

## What it cost

A client and the server shared one process on three busy cores, and each version ran three times in turn, for 10,000 operations. The counts include the client's. The times vary with the machine by more than they differ.

| For each | Writes before | After | Allocations, before and after | µs before | After |
|---|---|---|---|---|---|
| Token, HTTP/1.1 | 1.02 to 1.03 | 1.02 to 1.03 | 17 bytes | 29 to 34 | 31 to 34 |
| Token, HTTP/2 | 1.06 | 1.06 | 75 bytes | 29 to 36 | 33 to 38 |
| Request, HTTP/1.1 | 2.26 to 2.29 | 2.27 to 2.30 | 81, of 8.3 kB | 1,052 to 1,062 | 1,054 to 1,059 |
| Request, HTTP/2 | 3.32 to 3.34 | 3.28 to 3.32 | 98, of 10.8 kB | 1,050 to 1,060 | 1,051 to 1,057 |

A connection that the tap ends takes a `shutdown` and a read more.

A drain can now wait for an idle client that had a large answer and gives no sign: 36 s for 100 kB, and 9 minutes at most. A client that does not close keeps its place for 10 s more.

## What is left

- Behind a balancer, a client that takes longer than that over what the balancer holds still loses it in a restart. So may one that has pipelined, since its next request is taken for a sign.
- In HTTP/1.1, a request that crosses the closing of an idle connection gets no response. The protocol has no word for "not taken". The tap must either close first, which can be crossed, or answer first, which [Java takes for its next response](bugs/stale-refusal-on-an-idle-connection.md), or wait and refuse, which fails a request that another tap would have served. A 307 to the same URL would do for most libraries, but not for Java's or for curl.
- A drain's GOAWAY still costs undici 6 and 7 their HTTP/2 streams. Both real libraries show it, once their cipher suites are changed so that they are offered HTTP/2. Holding the frame back until they are idle would save those streams, but [cost undici 8 its requests](balancers.md#nodes-client), and that has the settings of 7. So it was not built. httpx's new requests still wait in a drain's second half, [for the old reason](bugs/proxy-taken-for-python.md).
- h2spec passes 138 of 145 cases, as before. [Six of the seven are explained](http2.md). The last sends a wrong preface in the clear, and gets HTTP/1.1's 400, since that port speaks both.
