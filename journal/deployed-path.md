# Measuring the path that is deployed

## The problem

Every headline figure had the stand-in inside the gateway. No site has that, and reading a real engine's streams was [the largest cost of all](engines-streams.md).
The tests of overload had the same gap: they used a line that only the stand-in had. A real vLLM cannot take its place, since its API process gives 3,900 tokens a second and the target is 8.4 million.

## The choice

`tapseal serve-model` serves the stand-in over vLLM's wire, in events of the same size, and the unchanged adapter profiles and vets it. So the last release runs behind it too, and replays go through the adapter.

| Question | Choice | Why |
|---|---|---|
| A mock with random words, or the real stand-in? | The stand-in | It already has tools, formats and stop strings, which agents' calls need. Its arithmetic is small beside a token's write |
| True log-probabilities? | A hash of the logits, with as many digits | The adapter only hashes them, and requests that would show them to a client are refused |
| The first token at the next step, as in a busy engine? | At once, if the batch has room | A random wait of up to 20 ms on both sides would hide most of what the audit adds at p99. Later tokens keep to the server's common step |
| A late step | Made up for, by up to four tokens in one write | Otherwise the server's lateness adds up over an answer. It makes a gateway look a little cheaper when the servers lack cores |
| Known answers | They are paced, and wait in the queue | That is how a full engine comes to look dead |

**A wrong guess.** We expected a stock stream to cost the server 6 to 10 µs a token. It costs 14 to 18, of which 70% is the kernel's: on loopback the sender also runs the receiver's half of TCP. For the same reason a gateway's time here leaves out what a network card's interrupts would cost it.

## Where the time goes, before any tuning

The code is `8c68fab2`, behind stock servers, at 50 tokens a second over HTTP/2 and HTTPS, in trials of 10 s. The VM had 32 AMD EPYC cores and ran nothing else. Each cell has three runs, and times are in ms. No request was lost, and all 180 samples matched.

```sh
tapseal bench --stock --duration 10s --interrupt --engines 16 --rate 1500 --pace 50 --http2 --pin 0-21 -- --epoch=5s
tapseal bench --stock --duration 10s --interrupt --engines 4 --distance --rate 300 --pin 0-13 -- --epoch=5s
```

The link has half of its real load, since all of it would need more than its four cores. **The host withheld 4 to 6 cores from the whole cluster,** so its delays say little, and the bare server's were as bad.

| | The least | Eight links, 1,500 a second | One distant link, 300 a second |
|---|---|---|---|
| **A gateway's µs for a token** | 8 | 33.8, 33.5, 33.8 | 36.3, 29.2, 28.9 |
| The bare server's; a tap's | | 43, 45, 47; 8.9, 8.4, 8.0 | 34, 37, 33; 11.6, 9.5, 9.0 |
| First token: median | | 35, 54, 55 | 26, 15, 16 |
| The bare server's | | 31, 24, 14 | 2.2, 2.0, 2.7 |
| **Added to the median** | about 6 | 4, 31, 41 | 24, 13, 14 |
| First token: p99; the slowest | | 132, 159, 158; 208, 295, 301 | 85, 41, 49; 116, 64, 72 |
| The bare server's p99 | | 176, 149, 81 | 23, 16, 29 |
| Links' p99 of a whole answer: best/median/last | | 95/108/144, 123/169/216, 82/211/227 | |
| Cores withheld | | 5.9, 4.4, 4.9 | 0.0, 0.0, 0.0 |

The least for a token was counted part by part: 3.5 µs for the kernel's read, 1 to acknowledge, 1.1 to decode, 1 for its share of the request, and 1.4 for hashing, frames and the rest. The least delay is two floors in a row, each a round trip and a sync, which took 2.8 to 3.8 ms on the loaded machine.
So a gateway takes four times its limit, and the quiet link's delay is over twice its own.

| A request's stages: mean / the slowest 1% | Eight links | One distant link |
|---|---|---|
| In the tap | 2.1/13, 2.8/11, 3.8/18 | 0.7/3.7, 0.5/5.9, 0.6/12 |
| On the way to the gateway | 4.3/11, 6.6/47, 6.7/24 | 2.3/11, 0.9/5.7, 1.0/6.3 |
| Waiting to be sent to the engine | 14/69, 13/32, 9.3/3.8 | 6.8/14, 2.5/6.7, 4.5/9.9 |
| Retaining | 15/21, 15/22, 32/162 | 8.3/16, 5.8/7.7, 6.4/10 |
| Committing | 13/16, 14/22, 15/14 | 6.8/11, 4.9/6.2, 5.1/12 |

| Cores, in the second run of each | Eight links: computing | In the kernel | Threads waiting for a core | One link: computing | In the kernel | Waiting |
|---|---|---|---|---|---|---|
| Gateways | 6.5 | 4.2 | 9.3 | 0.97 | 0.82 | 0.7 |
| Taps | 1.9 | 0.8 | 4.7 | 0.44 | 0.14 | 0.4 |
| Vaults | 0.4 | 0.6 | 3.5 | 0.27 | 0.21 | 0.5 |
| Replicas | 0.7 | 0.5 | 2.6 | 0.38 | 0.14 | 0.3 |
| The engines, which are no part of the audit | 1.7 | 4.1 | 2.2 | 0.24 | 0.60 | 0.5 |

The kernel's share is nearly all sending and receiving. A batch spent 3.2 to 4.7 ms in a replica, its sync included, and the distant link's files are in memory.

**Why the last were last.** In two runs of three, one link had 79% and 93% of the slowest 1%, which had waited for its gateway to send them on, or to retain them. Gateways took two thirds of the nodes' cores, in bursts: a server's step wakes a goroutine for each of its streams.
More of their threads waited for a core than any other role's, while six cores were idle on average. The machines were busy, so the first thing to do was to [give gateways less to do](shared-connection.md).

## Overload

`tapseal bench --overload` used to send twice a rate to a whole machine. It now starves one role, as the independent tests' scripts did, and gives each of the figures by which overload is judged.

- **Signals, and not control groups,** hold a role to its share: it is stopped for the rest of every 10 ms, or longer if its share is very small. That needs no root. The price is that no limit on memory is imposed, and only the peak is reported.
- **Each trial has a new cluster,** also in the search for the capacity, since an overloaded one may not recover.
- **Useful throughput counts the answers that end** in the surge's second half. Counting those that were admitted would give an unbounded queue full marks.
- **We first divided that by the capacity alone,** and got up to 7. A busy role gathers more into each step, so a delay of one second marks a rate well below the most that it can carry. That would have hidden a collapse, so the divisor is now the best rate seen.

These are its first results, from the middle of the work on overload: `e34ea3cb` for the first three rows, and `2cc82eb5` for the rest. Each is one run, on four cores of a busy machine. A cell has 2, 5 and 10 times the capacity, unless the row says otherwise. No stream was cut, no node ended, there was no finding, and every sample matched.

| Bottleneck, and its capacity | Carried a second | Refusals' p99, ms | Longest handshake, s | The modest client's share | The other link's, and its added p99 in s | Normal after, s |
|---|---|---|---|---|---|---|
| Tap, HTTP/1.1: 59 | 78, 61, 89 | 8,600, 5,900, 21,700 | 2.7, 3.6, 4.7 | 1, 1, 0.98 | 1, 1, 1; 0.0 | 8, 6, 14 |
| Gateway: 150 | 296, 354, 482 | 650, 2,200, 4,200 | 0.1, 0.2, 0.3 | 0.98, 0.76, 0.82 | 1, 1, 0.82; 0.6, 1.8, 3.8 | 0, 1, 1 |
| Engine: 30 | 29, 30, 29 | None refused, 17, 96 | 0.1 | 1, 0.79, 0.85 | 1, 0.78, 0.86; 21, 33, 33 | Not in 15 |
| Tap, HTTP/2: 166; twice and ten times | 176, 161 | 1,700, 660 | 0.2, 0.6 | 0.97, 1 | 1, 1; 0.0 | 1, 1 |
| Vaults on 0.4 of a core: 722 | 583, 301, 292 | 1,700, 9,500, 36,800 | 2.0, 0.6, 2.2 | 0.97, 0.79, 0.90 | 0.99, 1, 1; 2.8, 0.4, 0.3 | 10, and not in 15 |
| Vaults on 0.25, sent 400 a second | 328 | 270 | 0.2 | 0.86 | 0.87; 2.9 | Not in 15 |

The first row's refusals mostly waited in the generator for a connection. Under the fifth row's surges the whole machine was full, so the vaults' default share became 0.25. There, 1,045 of 1,096 refusals were 503.
The most memory in these was 711 MB, in the gateway.

**What it cannot show yet.** Four replicas on a tenth of a core carry over 4,000 short chats a second, and the rest of a small machine fills first. On a twentieth, the links answered 503 to most of 2,000 a second, and on a fortieth they refused even 4. So a share of a core gives them no capacity between the two.
A starved role was seen to use up to 0.15 of a core more than its share, which we put down to stopping and waking its threads, and did not trace.
