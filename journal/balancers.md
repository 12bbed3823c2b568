# Restarting behind HAProxy, nginx and Traefik

**The problem.** Drains and [tenures](health.md) had been tried only behind HAProxy, with sixteen clients.

`test/balancers` runs each of the guide's five examples, with 120 clients that never repeat a request. Half speak HTTP/2, and a quarter ask for answers of 40 s.

On four shared cores, the first run lost no request behind HAProxy or either Traefik. It lost 1 of 21,758 behind nginx's `stream`, and 12 of 21,761 where nginx ends TLS. Both causes are below.

The second run, with those fixed, lost none behind HAProxy or where nginx ends TLS. It lost 2, 12 and 16 of about 20,000 behind nginx's `stream` and the two Traefiks, each in one burst of the tap's own 503s.
Two of those bursts came in the same second, in separate clusters, and all four of their taps logged that they had no majority. So the machine had stalled, whose disk and cores other work shared. The third came 10 s into a drain, from the other tap, and no log gives its cause.

A third run, unchanged but with `TMPDIR` in memory, lost none of 109,803 behind all five. Five minutes after the restarts, the taps' loads were within 10% of each other in all fifteen cases. What the guide says of a frozen tap behind nginx or Traefik follows from their settings, and was not run.

## A tap that is starting

| Option | Result |
|---|---|
| Tell nginx to try a 503 again | The guide does so where nginx ends TLS. Its `stream` cannot see a 503 |
| Open the port only once the tap can serve | Not built. A tap with a lane and no gateway would be dark, and fail probes |
| Hold requests until `/health` first passes, for up to 5 s | Built. An operator whose gateways came 4 s late was then charged for no refusal, which an older test caught |
| **Hold them only while a refusal would be the tap's own** | Chosen. That is until it has a lane, and for the 2 s in which it dials. The limit of 5 s is the drain's short notice |

## A wrong guess

nginx's `stream` lost one request, at the very moment when the second tap's port closed. We took that for [the reset of a connection that the kernel had accepted](bugs/closing-port-resets-connections.md), which was real, and is fixed.
But nginx's log said `no live upstreams`. It had marked the first tap as failed while that was down, and had had no new connection with which to learn better. So the guide has `max_fails=0`.

## Traefik's check

Its TCP services never try a second server, so they need a health check that fails before the port closes. That check sends a fixed text, and cannot speak TLS unless the clients' traffic is wrapped in TLS too.

| Option | Result |
|---|---|
| Only connect | Not built. It learns of a drain when the port has closed, which is too late |
| Ask for `/readyz` | Not built. The monitor's address is private to the tap's party |
| **Answer `GET /health` in the clear, on the TLS port** | Chosen. The tap answered such a request already, with 400. Anybody could ask it over TLS |

## Clients' addresses behind a proxy that ends TLS

Neither nginx's `http` nor Traefik's can send the PROXY protocol, since one connection carries many clients. So `--forwarded-for-from` names proxies whose `X-Forwarded-For` counts. Only its last address does, because a client can write the others.
It is a flag of its own. Behind a balancer that passes TLS through, the header is all the client's.

## Node's client

The first fix knew Node by its leaving server push on. undici 7 turns that off, so it is also known by having no other setting than a window of 256 KiB.

A small server sent GOAWAY as each answer ended, to clients that asked again at once.

| GOAWAY | undici 6 and 7 | undici 8 |
|---|---|---|
| While a stream is open | Lose the stream | Loses nothing |
| In one write with the stream's end | Lose every other request | Lost 5 of 12 |
| In the next write, or after a ping | Lose every other request | Lost none of 52 |
| None, but the socket closes | Lose every other request | The same |

So no signal moves a busy client of version 6 or 7 without a loss, and version 8 has the settings of 7. All three may outstay a tenure. A drain must move them, and sends GOAWAY at once, which is right for version 8 and costs the others a request on each connection.
