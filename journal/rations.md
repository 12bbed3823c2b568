# One caller must not starve the rest

**The problem.** Any key of the accord could exhaust a replica, and the operator holds most of the keys. An operator that can stop the replicas
at will can put off a verdict, and blame the neutral parties. It also works the other way: a checker or the office could exhaust the vaults
with health checks of 64 MiB, and silent vaults end as reveal-missed.

Since [the one way out](one-way-out.md), the operator's keys reach only taps, and the quotas that this page gives them at the replicas apply there.

## Bounding memory under gRPC

gRPC has one limit on message size for a whole server, and reads a message before any handler or interceptor sees it.

| Option, on paper | What goes wrong |
|---|---|
| Cap each key's open calls | An honest vault needs dozens, and 64 calls of 64 MiB are 4 GiB for each key. |
| A server for each role, with its own limits | A vault's must still admit the largest opening, 21.6 MB, on every call. |
| Count bytes read, less those of messages delivered | Headers, pings and abandoned uploads make the count drift, until an honest caller is refused. |
| Parse HTTP/2 frames under gRPC | A second parser of untrusted bytes, which cannot tell when a handler is done. |
| **Count the bytes read since the key's oldest open call began** | Chosen. It overestimates, but cannot drift: all that gRPC holds for a key arrived in that time. |

At the limit the key's connections are not read until a call ends, so an honest caller only waits. One that never finishes its
messages is stuck, and is closed as silent. A vault sends at most half of its ration at once, so its uploads can always complete.

We first thought only of what comes in. But gRPC queues an answer for as long as the caller grants no window, after the handler has returned,
so small questions can pin large answers. Each answer is therefore charged until gRPC frees its buffer. It turns out not to free one
whose call is cancelled at that moment, which would slowly have locked honest callers out, so the garbage collector pays those off.

| For each key | Connections | Calls open, and a second | Bytes held, and a second | Unread answers |
|---|---|---|---|---|
| A vault at a replica | 16 | 1,024 | 128 MiB | 32 MiB |
| A checker or the office at a replica | 256 | 8,192 | 32 MiB | 128 MiB |
| Any other caller from another party | 16 | 256 | 1 MiB | 16 MiB |

The seventeenth connection closes the oldest. Refusing it instead would lock a restarted vault out for as long as its dead connections lasted,
which can be longer than a deadline. Replicas among themselves had none [until later](bugs/replica-exhausts-replica.md). The operator's nodes among themselves, and a checker's replayers at that checker have no ration.
A tap's pipes count as connections, and each holds one message at a time. Their bytes are not metered, so serving pays nothing.
The price is that a stolen tap's key can hold sixteen messages of 64 MiB at a replica or a gateway.

A call is judged as soon as its headers are read, but refused only by its handler. We first refused at once, in gRPC's tap handle, and [that leaked](reading.md#connections-and-the-measuring-tools).

## Processors and disk

A rate of calls does not bound work, since one call can cost a thousand signature checks. So a replica works on eight calls of each **party** at a time.
All gateways are one party and all vaults another, or 64 keys would buy 64 shares. A turn never covers sending:
one paused vault could otherwise hold every turn, and the others' openings would be missed.

A vault could fill the replicas' disks and get no verdict for it: offer many blobs for one challenge, or hang up between the blob and its fact.
In the test it left 27 of 32. Now a replica stores one blob at a time for a challenge, and writes the fact even if the vault has gone. What is left is to pad
the blobs that are judged, and each of those is a reveal-missed.

## Measured

A gateway's key and a vault's each kept 48 messages of 20 MiB on their way to a replica and as many to a checker, and asked for bundles, for 10 s.
One run each, on 16 cores of a 32-core Xeon VM at 2.3 GHz with a load average near 200.

| Peak resident memory, MiB | Replica | Checker |
|---|---|---|
| No rations | 2,104 | 1,909 |
| Rations | 238 | 69 |

    TAPSEAL_LONG=1 go test ./test/e2e -v -run Flood

Without rations the figure grows with the flood. With them, nine vaults can still hold 1.1 GiB of messages together, and decoding copies them.
Floods of packets or handshakes need no key, and are for a firewall to stop.
