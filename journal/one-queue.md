# One queue for overload

**This is a design. Only its rule for a queue's length has been tried, and only in a simulation.**

## The problem

Independent tests left twenty scripts of overload. Busy vaults were taken for dead, a full engine left service, a gateway behind a real engine refused nothing, and a tap under a release schedule answered nothing.

Five controllers each guess at overload from delays: `backlog.Queue`, `backlog/unread.go`, the handshakes' debt, `gateway/line.go` and `engine/line.go`. Most of their code tells a pause from a surge, and while it decides, nobody is refused. One of them serves only the stand-in.
Beside them, timeouts for silence count a peer's backlog, and the node's own, as death.

We give up one aim, that a pause of a second costs no 429. The rest then needs one rule.

## The rule for a queue's length

A queue holds the requests that were admitted and have not begun. It has one setting, its *target* wait.

1. Its pace is how many have left since the oldest joined, over that time. The server has been busy for all of it, so this is its capacity. The pace is known once the oldest has waited for half a target.
2. As many may wait as that pace clears in three targets. For one target after a refusal, it is as many as it clears in one.
3. Sixteen may always wait. There is also a fixed most, from the memory budget, which is the only limit while the pace is not known.

So a burst is queued, a lasting surge is held to one target, and nothing is remembered for longer than that. There is no timer.

`go run ./queues` in `experiments` has five candidates, with random arrivals and service. These are for a link that begins 300 requests a second, with a target of 100 ms. A burst is 150 ms of work at once, on a link that is under half busy.

| Rule | Ten times capacity: settled p99 | Longest wait | Bursts: refused | 95% busy: refused | A pause of 1 s: refused in 25 s |
|---|---|---|---|---|---|
| A fixed 1,024 | 3,573 ms | 3,592 ms | 0 | 0 | 0 |
| Halve while the least wait is over the target | 251 | 2,380 | 0 | 2.4% | 3.7% |
| As many as left in the last target | 165 | 189 | 20.8% | 2.4% | 3.9% |
| That, only once the oldest has waited two targets | 166 | 1,950 | 0 | 0 | 3.6% |
| **The pace of the oldest** | **165** | **550** | **0** | **0** | **3.9%** |

All keep the server busy throughout. The chosen rule refuses nobody from two targets after the surge's end. At 20,000 a second it settles at 104 ms, with a longest wait of 412, where the fixed length refuses a fifth of the bursts' load. An engine that begins four a second, with a target of 5 s, settles at 9 s, with a longest wait of 21 s against 119 for halving.

**Wrong guesses.** We expected feedback on the least wait to win, as in CoDel. But it learns only when a late request leaves, and by then ten times as many have joined. The count of the last target is quick, but takes a quiet server for a slow one.

**Not simulated:** fairness, the cost of refusing, retries, several gateways on one engine, and requests of unequal cost. Each figure is one seed.

## Where the queues are

| Queue | A request joins | It leaves | Target | Beyond the limit |
|---|---|---|---|---|
| Handshakes | At accept | When its first message has been handled | 250 ms | The connection is closed, before any TLS |
| The tap, one for each gateway | When its head has been read | When the gateway has begun it | 50 ms | 429 |
| A gateway, over all its links | When it is received | When the reading loop hands it to a server's queue | 50 ms | `overloaded`, and the tap tries another gateway |
| Each engine server | When it is placed | At its first event | A twelfth of `--engine-timeout` | Another server, and then 429 |
| Large writes, counted in bytes | When a large prompt is admitted | When the vaults confirm it | 500 ms | 429, for large prompts only |

**The tap reads heads before it starts anything.** Today its real queue is unread bytes in sockets, which have no length. A loop must therefore spend its time in a fixed order: commits and releases, then heads and refusals, then admitted requests, then handshakes. Each has a least share.

**A busy stage passes its state back by not taking more.** A gateway begins requests only in its reading loop's round, after the tokens of that round. So a gateway that is short of processor time begins fewer, its taps' queues grow, and they refuse. A tap likewise starts requests only after its frames. No node needs to measure its own lateness to refuse.

**Gateways that share a server** each see the pace of their own requests there. That is their share of its capacity, and their own oldest has waited behind everybody's. So each reaches the same wait with no need to talk, and one that has just joined is held to sixteen.

**Under a release schedule** the decision is the same, and only the refusal's bytes wait for a tick.

## Fairness

`places.rival` already says whether a client holds far less than another. Every queue, the quota and `--max-rate` use that one answer: a modest client may join a queue of twice the limit, and is taken first, and the last quarter of each bucket is only for such clients. At a gateway the clients are the links.

## Busy is not dead

A peer is dead when a call to it is open, and it has moved no byte for the timeout, on any of its connections, by a clock that stands still while this node is not running. Only that fails `/health`, takes a server out of service, or is charged to the operator.
A 429 or a 503 before the first event is a full queue. It counts as a request that waits there for one target, so a server that only refuses gets almost no traffic.

## What was admitted is finished

A request is charged at admission, by `core/room`'s rule, for its prompt, its renewals, and the output that its client's answers have lately had. The charge does not age while it is open, and is corrected at its end. That holds for the vaults, the replicas and the link's quota.
If room runs out all the same, the answers of the client that holds most are cut.

Memory is one more store under that rule. Its size is half of the machine's or the control group's limit, and it replaces the constants for bodies, answers, frames and unparsed input.

## What refusing may cost

If a refusal costs a share *c* of a request, useful throughput at *L* times capacity is (1 − *cL*) / (1 − *c*). So 85% at twice needs *c* under 0.13, and 60% at ten times needs it under 0.043.
A refusal costs about a fifth of a short request. That would give 75% at twice, and nothing at five times. So for short requests the aim cannot be met by answering every one. Refusals get at most 35% of a loop, and beyond that the connections of the heaviest address are not read.
For streams of 200 tokens, *c* should be about 0.02, and all can be answered. A refused upload is reset once its response is out, and is not read. A 429 no longer shortens its connection's life, since that only turns refusals into handshakes.

## What goes, and in which order

1. The stand-in moves behind the engine adapter, so that tests see the deployed path. `gateway/line.go` goes.
2. The queue replaces `engine/line.go`, `backlog.Queue`'s arrears and tightening, and `trend.go`. `lag.go` stays, since it chooses among gateways.
3. Heads are read apart from starts. `unread.go`, the handshakes' debt and `refusedTenure` go.
4. Silence is measured by progress, for vaults, engines and gateways.
5. Charges move to admission, and memory gets its budget.

The operator can choose nothing new by this. It could always refuse, and a tap counts those refusals as before.
