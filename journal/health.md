# Telling a balancer the truth

**The problem.** [One tap that could not serve failed most of a site's requests](bugs/sick-tap-draws-the-traffic.md). `/health` did not follow refusals, because the operator could signal with it.

## What `/health` follows

| Option | Result, on paper but for the last |
|---|---|
| Only the causes that the operator does not control | A tap that is cut off from its gateways still draws the traffic |
| Every cause, all damped alike | One rule. But a tap that is cut off just after it recovered would pass for three more seconds, for no gain |
| Every cause, changing only on a grid of 3 s | At most a bit in 3 s, but it adds up to 3 s to every detection. A tap needs 2 s to give up a gateway, and a balancer one more, so 6 s would be missed |
| **Every cause at once, but the gateways at most once in 3 s** | Chosen |

Under a schedule the gateways' state is looked at four times a second. So a change has about 1,200 possible moments in an epoch of five minutes, or 10.2 bits, and it is priced as an error, at 12. This replaces the minute for which `/readyz` hid a lack of gateways, so the number of timers is the same.

Overload does not fail `/health`. Clients cause it, and a flood could then take the taps out of the pool one after another.

## Tenures

A TCP balancer chooses only for new connections, so a true `/health` was not enough. One rule covers three bugs: a connection has a tenure, after which its client is sent away.

| The connection | Its tenure | Why not shorter |
|---|---|---|
| Usually | 2 to 4 minutes | 10,000 connections make 55 handshakes a second |
| After a 429 | 10 to 20 s | Closing at each refusal would feed an overload with handshakes |
| From before `/health` failed, or from the next 5 s | None | |
| From later in that failure | 0.5 to 1 s | When all taps fail, clients come straight back |

Only one from before the failure is closed while it is idle, and with no balancer only after a second of that, since that can lose a request which crosses it. There the request would have been refused anyway.

We first sent GOAWAY to every HTTP/2 client but httpx, whose threads take turns to read, and fail if they find that frame. An independent test then showed that undici 6 and 7 destroy the socket at any GOAWAY. With no fault they lost a request at each tenure's end, and all their streams when the replicas paused for 4 s.
Node's clients are known by not turning off server push, which proxies and nearly all other libraries do, or [by undici 7's settings](balancers.md#nodes-client). Both kinds are now sent away only while they have no stream, and are being refused anyway (`TestAClientThatDropsItsStreamsAtAGoAwayIsSentNoneWhileItIsServed`). So their load evens out only once a tap refuses it. A drain still costs undici its open streams, as it did before.

## A frozen tap

It cannot send anybody away, so the balancer must cut its connections. HAProxy's `on-marked-down shutdown-sessions` does that, but for a 503 too, and would cut a draining tap's streams, or every waiting stream when the replicas pause.
HAProxy has one status that means "no new clients", which is 404. So `/health/haproxy` gives that. It also acts on the first such answer, where a 503 takes three.

A closed port looks like a frozen tap too. So while that path is polled, even `--balanced` closes the port only for a late request under another name.

The price is that a tap which cannot finish a handshake within a second, [five times running](bugs/haproxy-cuts-a-stalled-tap.md), loses its open answers.

## The PROXY protocol

A named balancer must send the header, and nobody else may. If it were optional, a client behind a balancer that sends none could choose its own address.
The parser is our own, in 50 lines. The usual library reads ahead into a buffer, and the server reads from the socket's descriptor. It would also be one more module in the sealed box.

## A request that crosses the closing

`TestAnOutageOfTwentySecondsCutsNoAnswer/under_a_schedule` began to fail with tenures, in six runs of nine, and in none of nine before them. It asks every 500 ms on the fake clock, which is the very instant of a tick, and got a closed connection instead of its 503. Real processes showed it too: 5 of 3,674 requests that were not served.

| Option, on paper | What goes wrong |
|---|---|
| Close only what has been idle for a second | A client that retries after 0.5 s and 1.5 s spends both retries on the sick tap |
| `Connection: close` on every refusal | A handshake for each refusal, when all taps fail |
| Write a 503 before closing | An idle client gets a reply to no request, and the reset may still overtake it |
| Keep the closing, and let the test send again | Tried first. But it eased a test of faults to fit the design |
| **Close only the connections from before the failure** | Chosen, with the test as it was |

A client that reconnected to a failing tap had its new connection closed again each second, and each time could cross that. Now a connection from the failure's first 5 s, in which a balancer may not have noticed, is told to close in its first response, and so is never idle. Later ones are told after their tenure. So only one closing for each client is left, at a moment when it would have been refused anyway.

That still cost `TestRealStreamsWaitThroughOutagesOfTwentySeconds` one request in 200. Busy clients do not look at a connection that they have just used. The tap also closed one straight after a stream whose head had not said so.

| Then tried | That test: failed, of about 2,800 | Otherwise |
|---|---|---|
| Write a 503, end our side, and discard what comes | 0 | httpx, Node and Go dropped such connections. But [Java's clients kept them](bugs/stale-refusal-on-an-idle-connection.md), and read the 503 long afterwards. The paper had been right |
| The same, only for clients that name a known library | Not built | A special case, and Java's pools would get a 503 for each connection |
| Close only what has been idle for a second | 0 | A busier connection gets a true 503, with `Connection: close`. That broke P11: a request got 503 nine seconds after a tap was cut off. We infer that it took a connection whose stream had waited through the outage |
| **That, but close at once if the tap has a balancer** | 0 | Chosen. Only then can the client do better than a 503 |

Each is one run, with no balancer. Behind one the reset remains. A connection must end either before its next request, which can cross that, or with a 503, which P11 forbids.
