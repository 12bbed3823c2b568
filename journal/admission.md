# Admission by the predicted wait, and places for others

**[Arrears](arrears.md) have since changed when overload begins.**

**The problem.** With no `--max-rate`, three times the limit was answered at a p99 of 6.5 s, and hardly anything was refused. A surge on one link added 56 to 452 ms to the others.
A flood of ordinary requests could take every connection or call. [An earlier shedder](overload.md#a-link-that-surges) had lost: it took a busy host for a surge, and saw no unstreamed load.

## What to watch

| Option | Result |
|---|---|
| Streams that await a first token, over the best recent rate, against 60 ms | A p99 of 194 ms in a prototype. But it refused 1,163 requests when the replicas paused for 200 ms, and is blind to unstreamed load. In a simulation, going by first pieces refused 74% of a light load with slow prompts |
| No request has begun within half a second, for half a second | No wrong refusal in that simulation, but it keeps a second's work waiting |
| **Requests that the gateway has yet to pass to an engine** | Chosen. Each of its messages has that count. It leaves out prefill, an outside engine's queue and the replicas, and treats unstreamed answers alike |

## When to refuse

A pause of 300 ms leaves up to 300 ms of work, so no single limit gives both a p99 of 250 ms and no refusal. There are two. Overload begins at a predicted wait of 350 ms, and only if a standing queue has grown in two
spans of 50 ms in a row while it moved. From then on the limit is 50 ms, plus the time between the gateway's messages. Without that term, slow vaults would shrink the limit and the rate in turn.
Sixteen requests may always wait. Overload ends when no queue has stood for a second.

In the simulation of `core/backlog`'s tests, three times the capacity keeps the server over 99% busy, at a p99 within 250 ms over 30 s. At 80% load, pauses of the server or of the arrivals have nothing refused.
We expected the same p99 at ten times the capacity, and got 1.1 to 1.3 s: a surge's first 150 ms always get in, since they look like the burst after a pause.

Our first rule took any request older than 25 ms for a standing queue. A later test gave it an unlimited server 60 ms away, with a burst every five seconds, and it refused 15 to 25% of the requests.
Ages now count from the connection's least delay, and the span that grew most is left out of the growth. The same test then had none refused.

Such refusals are signed as `shed`. Nothing that judges probes reads that counter.

## Links take turns

Even a queue of 50 ms would add 50 ms to every link that shares it. So while the stand-in has a batch waiting for each worker, the gateway holds requests, and serves the links in turn.
On the fake clock, with an engine that takes 5 ms a prompt, a plain round robin added 13 ms to the quiet link, which waited for two of the surge's requests. Now no link gets two turns in a row, and it is within 10.
Outside engines do not say when they are crowded, so their queues are still shared, up to 1,024 requests a server.

## Places

When connections or calls run out, a newcomer takes one from the address that holds most, or from the largest key at its own address. An idle connection goes first, and otherwise the newest call, which gets its receipt and an error.
A tap checks no keys. So if the largest holder always lost, a flood with a new key for each request could end the calls of every ordinary customer behind the same proxy. The loser must therefore hold an eighth of all places,
and over twice as many as the newcomer. At a gateway nothing is cut: such a newcomer gets an eighth more room, and twice the queue.

## On 32 cores

One run each, on a quiet VM with AMD EPYC cores that the clients shared, and eight HTTPS links. The build had the first rule, and both patches of `experiments/admission`. Times are p50 / p99 in ms.
`lab/bench/slowest.sh ./tapseal overload` gives gateways two threads, so that the clients can offer far more than they serve.

| Load | Answered a second | Answers | Refusals |
|---|---|---|---|
| 8,000 a second; a gateway, a tap and all replicas each pause for 300 ms | all | 10 / 410 | none |
| 48,000 a second for 10 s, with its onset | 17,800 | 83 / 1,197 | 1 / 887 |
| The same, unstreamed, without its first second | 17,700 | 80 / 173 | 1 / 636 |
| The other links, with no surge | 3,900 | 8 / 17 | none |
| The other links, while one surges, with its onset | 3,700 | 18 / 74 | none |

**So the medians meet the targets, and the p99s do not.** We infer that the onset is to blame. HTTP/1.1 clients must open thousands of connections before the tap can see 350 ms of work, and requests queue at the clients meanwhile.

## What is still wrong

| The whole machine as the limit | Answered a second | First token | Of which unsent | Idle cores |
|---|---|---|---|---|
| 40,000 a second, just after the start | all | 71 / 711 | 9 / 578 | 6.4 |
| The same, with fixed numbers of threads | all | 28 / 545 | 0 / 412 | 7.3 |
| 60,000 | 43,200 | 784 / 2,605 | 433 / 2,277 | 5.7 |
| The same, with fixed numbers of threads | 46,500 | 731 / 2,544 | 505 / 2,261 | 6.0 |
| The same, over HTTP/2 | 54,900 | 221 / 775 | 51 / 457 | 5.7 |
| 3,500, at 50 tokens a second | | 62 / 610 | 0 / 68 | 5.1 |
| 4,500, likewise | | 186 / 1,851 | 5 / 1,234 | 4.3 |

The machine is full at about 26 cores, [as before](overload.md#why-cores-are-idle-meanwhile). Flat out over HTTP/1.1 nothing was refused, since most of the tail is spent at the clients, waiting for a connection.
Handshakes took 13% of the busiest tap, writes 20% and parsing 9%. Compression took 29% of a gateway, and the stand-in 54%. Paced, the kernel's writes took 49% of the tap, and checking, encoding and hashing 23%.

| Tried | Result | Kept? |
|---|---|---|
| Room for the receipt in a stream's last buffer | Those buffers fell from 12% of a tap's allocations to 7% | Yes |
| Keeping a backlog's buffers of over 1 MiB | Their share of allocations did not fall | No |
| Up to 512 MiB between garbage collections | Not shown to help: the run without it had 3 to 5 cores stolen | No |
| Refusing a growing share while the tap is behind | It never fired on a tap of one thread that was seconds behind. Its first form watched the lag, which holding steps back hides. The later ones need 1,000 requests a second, so that other floods cannot set them off, and a starved tap may read fewer | No |

## The test of a surge counted probes

`TestASurgeIsRefusedAtOnceAndSparesTheOtherLink` failed 7 of 57 runs. It compares the slowest of 46 answers with and without a surge, and a probe that took the engine's one slot in either half moved that by 5 ms.
We first took it for a fault of the line, and [served a short queue in one turn](../experiments/admission/short-queue.patch). That still failed 2 of 94, and was not kept.
With no probes and the same limit of 10 ms, the surge adds 4.6 to 5.5 ms in each of about a hundred runs.
