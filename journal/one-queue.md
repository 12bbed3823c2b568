# One queue for overload

This entry has the queue, and its use in the tap. [Busy gateways and engines](busy-gateway.md) use it too.

## The problem

Independent tests left twenty scripts of overload. A tap refused late, and under a release schedule never. Its handshakes waited for 20 s, and one key could take a link's whole quota.

Five controllers each guessed at overload from delays. Most of their code told a pause from a surge, and while it decided, nobody was refused. The tap's real queue was unread bytes in sockets, which have no length.

We gave up one aim, that a slow second costs no 429.

## The rule for a queue's length

`backlog.Queue` counts what was admitted and has not begun. It has two settings: a *target* wait, and the longer one that a *burst* may cause.

1. Its pace is how much has begun since the oldest joined, over that time. The server had work for all of it, so this is its capacity. The pace is known once the oldest has waited for a target.
2. As much may wait as that pace clears in a burst. While the queue keeps refusing, it is as much as it clears in a target.
3. Sixteen may always wait.

`go run ./queues` in `experiments` has five candidates, with random arrivals and service. These are for a link that begins 300 requests a second, with a target of 100 ms. A burst is 150 ms of work at once, on a link that is under half busy.

| Rule | Ten times capacity: settled p99 | Longest wait | Bursts: refused | 95% busy: refused | A pause of 1 s: refused in 25 s |
|---|---|---|---|---|---|
| A fixed 1,024 | 3,573 ms | 3,592 ms | 0 | 0 | 0 |
| Halve while the least wait is over the target | 251 | 2,380 | 0 | 2.4% | 3.7% |
| As many as left in the last target | 165 | 189 | 20.8% | 2.4% | 3.9% |
| That, only once the oldest has waited two targets | 166 | 1,950 | 0 | 0 | 3.6% |
| **The pace of the oldest** | **165** | **550** | **0** | **0** | **3.9%** |

All keep the server busy throughout. The last rule refuses nobody from two targets after the surge's end. At 20,000 a second it settles at 104 ms, with a longest wait of 412, where the fixed length refuses a fifth of the bursts' load. An engine that begins four a second, with a target of 5 s, settles at 9 s, with a longest wait of 21 s against 119 for halving.

**Wrong guesses.** We expected feedback on the least wait to win, as in CoDel. But it learns only when a late request leaves, and by then ten times as many have joined. The count of the last target is quick, but takes a quiet server for a slow one.

### What the first simulation missed

It had a steady server close by. Each of these came from a scene in `queue_test.go`, or from reasoning that then became one.

| The case | With the plain rule | The change |
|---|---|---|
| A hiccup | Nothing has begun, so the pace is 0, and a standstill of half a target refuses everybody | An unusual standstill of up to 2 s counts as a quarter of a target |
| A gateway that reports every 50 ms | With all standstills discounted so, the first refusal at three times the capacity came after 0.96 s, and p99 was 1.7 s | A gap counts fully if it is at most twice the recent ones |
| A distant server | A queue shorter than the round trip lowers the pace, and so itself. At 150 ms it kept 14% of the capacity | The allowed wait is at least the wait of a request that joined a short queue |
| A server that recovers | Its short queue never waits for a target, so the old pace would stand for ever | While refusing, the pace may rise at any time |
| A steep onset | Far more than a burst gets in before the pace is known. Refusing those by their age made refusals take 0.97 s at p99 | The newest are refused at once, until one burst is left. Refusing the oldest gave 0.19 to 0.6 s, and this gives 0.12 to 0.25 |
| A modest client at the onset | The queue is already over twice its limit, so it was refused too | It has room beyond whatever the surge has left |
| Uneven keys, most of which are modest | With room for two bursts, they kept the queue that long: 1.5 to 2 s in the tap at p99 | Their room is one more target: 0.8 s, on a saturated machine |

One change was dropped. Clients that have too few connections can keep a queue just under a burst, and wait at their own end. Refusing once a queue had not shrunk for a second mended that in the simulation.
It gained nothing in two real runs, which the last row's fault confounded, and it would refuse a batch job that only keeps its workers busy.

## The tap's queues

| Queue | Joins | Leaves | Target, burst | Beyond the limit |
|---|---|---|---|---|
| Handshakes | With its first message | At its turn | 250 ms, 1.5 s | The connection is closed |
| Starts | When its body has been read | When it is parsed | 50 ms, 500 ms | 429, from the head |
| One for each gateway | When it is sent | When the gateway has begun it | The same | The same |

**A loop reads before it starts anything.** Every request goes through the queue of starts, so there is no second path for overload. A connection that has had a refusal is read with the heavy ones, so health checks and modest clients pass it.

**Answers come first.** Starting is a small part of a stream's cost, so a tap that was full of streams would still start everything. While a write or a gateway's frames have waited for 100 ms, it starts only one request in 50 ms. The queue then fills, and refuses.

**Refusing gets about half of the process.** If a refusal costs a share *c* of a request, useful throughput at *L* times capacity is (1 − *cL*) / (1 − *c*). For short requests *c* is a fifth or more, so not every one can be refused promptly.
We first gave starts a sixth of the loop. Under streams the loop itself then got one slice in each round of the scheduler, and refusals took 0.2 to 1.9 s at the median. Now reading gets as much time as all the process's other work, in slices of up to half of its last break. They take 0.1 to 0.17 s, on 0.15 of a core.

**Handshakes** get a quarter of each thread while requests wait. Three things went wrong first:

- Closing a connection only after reading its first message cost so much that connections waited 2.6 s to be accepted. A refusing tap now closes at accept, if a TLS message has come. A health check in the clear is never closed.
- A step's time was capped at 1 ms, which on a fifth of a core made a quarter into everything.
- With a break after every step, a full tap made one step in each round of the scheduler. The longest handshake of the benchmark took 2.9 s, and takes 1.1 s with a break after 4 ms. Half of a thread shortened the clients' wait for connections from 6.3 to 3.4 s in one run. We kept the quarter, since any flood of connections could take that half.

Large requests take their turns from the same type, by address. A 429 no longer shortens its connection's life, since that only turned refusals into handshakes. So behind a balancer, clients leave an overloaded tap within four minutes, where it was 20 s.

**Under a release schedule** the decision is the same. The refusal waits for a tick, and is counted as an error. Each tick that passes while a request waits to start is counted as a wait, since the operator could keep the tap busy.

## Fairness

A client is modest if it holds under half as much as the holder of a typical unit: Σn² / Σn. That needs no search for the largest, and unlike "another holds an eighth" it also protects a small client beside fifty floods. An address ranks above a key, which anybody can make up.
The tap counts each client's recent calls, refused or not, and its open ones. Open calls alone would miss a flood that is being refused.

| Limit | A modest client |
|---|---|
| A queue | May join one of up to twice the length. Among starts, modest and other clients take turns |
| A gateway's capacity | Has an eighth more |
| `--max-rate` | May borrow up to one burst, which the others repay |
| The quota | May fill up to three quarters of a bucket, in place of half. Beyond that, such clients share a sixteenth of the link's requests |

## What was admitted is finished

The quota expects open answers to go on at their present rate for 30 s, but no further than their limits on tokens.
Neither would do alone. Agents ask for 32,000 tokens and use 300, and a burst of short answers has a high rate. The design's estimate, the client's recent answers, knows nothing of a first burst.

The replicas' room is still charged for an answer only at its end. Charging the limit would refuse every request that sets none, once the replicas have no room beyond the ordinary.

## Memory

A node's memory is the least that its machine and its control groups allow. A tap gives a quarter of it to open requests, and an eighth each to bodies and to long answers. It allows one call for each 128 KiB, and one connection for each 32 KiB. The former constants remain as upper limits, since gateways and vaults are sized for them.
These are shares, and not one account: frames that wait for the replicas keep their own limit of 64 MiB for each gateway. Every node has the collector work harder from four fifths of its memory.

## Results

All runs were on a busy machine, with a tap on 0.15 or 0.2 of a core. The column "Before" is from the independent tests. We did not run a tap's overload on whole cores, or in a real container of 1 GiB.

| Load | Before | Now |
|---|---|---|
| 4,000 short requests a second, over HTTP/2 | Refusals took 60 ms at the median, and 360 at p99 | 20, and 120 to 250 |
| 1,200 streams a second | Over half timed out, and it stayed behind for 20 s | None timed out, and nothing was refused from 5 s after |
| 1,800 a second under a schedule | Soon nothing was answered | 240 to 380 a second were |
| 2,500 a second over HTTP/1.1 | Handshakes waited for up to 20 s | Up to 2 s, but most connections were closed |
| `bench --overload tap --times 5`, over HTTP/1.1 | | 1.2 to 1.7 times the capacity was answered, and all of the modest client's requests. The longest handshake took 1.1 to 1.7 s, and it was normal again in 1 to 2 s |

At 2,000 requests a second, a request cost the tap 313, 313 and 217 µs before, and 315, 231 and 243 after. The lower figures are from a time when other work shared the cores. Nothing was refused.
With 600 paced streams a second over HTTP/2, on four nearly full cores, it cost 1,540 and 1,601 µs before, and 1,532 and 1,581 after. The last run refused 35 of 6,000, and the others none. We did not find out why.

**What is still missed.**

- Refusals do not come within 50 ms at p99. In the benchmark they took 0.55 s over HTTP/2. Over HTTP/1.1 they took 5 to 7 s, nearly all of it at the client, which needs a handshake for each open stream.
- With a whole machine saturated, at 8,000 requests a second on four cores, p99 of answers was 1.7 s in one run, where it was 0.1 to 0.2 s. A burst is now let in, and the generator then lacks connections and processor time to catch up.
- HAProxy still [cuts a tap that runs for 0.1 s in every four](bugs/haproxy-cuts-a-stalled-tap.md). Its check needs a handshake, and looks like any other.

The tap's code grew by 80 lines, where we had meant it to shrink. The queue is as large as what it replaced there, and fairness, foresight and memory are new.
