# Overload, and a busy host

**Its rule for refusing was replaced by [admission](admission.md).**

Two things went wrong when processors ran short. On a busy host, first tokens took seconds although cores were idle. And a link that surged slowed all the others.

Figures are times to the first token in ms, at p99 unless they say otherwise, over HTTPS with four replicas, on VMs with AMD EPYC cores that the clients shared.
Each is one run of five to seven seconds, so small differences mean nothing. "Noise" takes a tenth of each core in slices of 2 or 3 ms, as `tapseal bench --noise 0.1` does.

## The generator's part in the collapse

We had two guesses: that short stalls add up along a frame's hand-offs, and that clients' new connections bury the taps in TLS handshakes. So we timed each request's wait
inside the generator, and each handshake, and read from `/proc/PID/task/*/schedstat` how long each role's threads ran, and how long they waited for a core.

At 20,000 a second on 32 cores, of which the host took 6.5, first tokens took 3,494 ms. The taps had the first piece after 76 ms on average. Requests for the busiest link spent 1,915 ms
on average in the generator, unsent. The generator allowed itself six threads, which was twice its need. But they ran for 3.2 seconds a second and waited for a core for 3.5, and Go's scheduler
counts a waiting thread as busy. So the generator was full, and its own goroutines queued. A handshake passes through that queue several times, and took 107 ms, so its pools could not grow either.

| 4,500 a second on 14 cores, with noise | First token | A handshake, mean | The generator's Go run queue, p99 |
|---|---|---|---|
| The generator has 2 threads | 748 | 116 | 134 |
| It has 14, and nothing else is changed | 122 | 23 | 4 |

The generator now takes three times the threads that a request needs, for the bare server as for a cluster. **That is no gain for the product.** It corrects a measurement.
Its results have a row `unsent`, so that this cannot hide again.

The stand-in had a part too, which is mended separately: with a backlog it cut each answer into more pieces. The figures here are from before that.

Handshakes were a symptom. Opening eight times as many connections in advance made nothing better (5,300 against 4,661, at 30,000 a second with noise). Together they cost about a core at most,
and resuming a session would not save the key exchange. So we left TLS alone.

## Why cores are idle meanwhile

In a second of `perf record -e sched:sched_switch -e sched:sched_wakeup`, on 14 cores that were 82% busy, 21 threads were waiting for a core on average. Of the 2.5 cores that were idle,
2.4 were idle while a thread waited on another. The kernel (Linux 7.3) wakes a thread on a busy core, and no idle one fetches it. So a machine of 32 cores is full at about 27.
That sets the roofline. At 20,000 a second the cluster and its clients took 21.5 cores, the noise takes 3.2, and the load's bursts are up to 1.7 times its mean. They did not fit, and only cheaper requests can make them fit.

We tried to tell the kernel what matters. None of it is in the product.

| 4,000 a second on four links and 14 cores, with noise. Without noise it was 22 | Runs in turn |
|---|---|
| As it is | 53, 41, 29 |
| Slices of 0.5 ms (`sched_setattr`), for all but the gateways | 43, 102, 218 |
| A session for each node, so that the kernel shares time among processes and not among threads | 38, 33, 50 |
| Both | 48, 188 |
| Gateways at a nice value of 3 | 70 |

Short slices of 0.1 to 0.5 ms for every node were no better. They let the nodes push the clients aside, and the wait moves there.

Later, with cheaper requests and two gateways for the eight links, 20,000 a second took 19 cores with the clients. With noise the p99 was then 35, 65 and 32, and nothing was refused.
Twice the threads for taps and gateways gave 38 and 35. Without noise it was 21 in one run. In another, the first on a fresh VM, it was 127, and 456 on the busiest link, and we do not know why.

## A link that surges

A tap had five reasons to refuse load. One was a [shedder](slowest.md#a-link-that-surges) that watched how long streams waited, and found a limit for itself. It is now in `experiments/shedding`.

- **It took a busy host for a surge.** At an ordinary 20,000 a second, with 3.6 to 6.5 cores stolen and the generator sending in bursts, it refused 3 to 12% of the requests.
- **It began too late.** A pause and a surge look alike until a queue has stood for a while, and by then the other links have been slowed.
- **It could not see the queue.** An HTTP/1.1 client sends one request at a time on a connection. So most of a surge waits at the clients, until they have opened more.
- It saw neither unstreamed nor paced overload, and it let an operator have requests refused by being slow.

We looked for a simpler rule that needs no setting, and built none of these.

| Rule | What stands in its way |
|---|---|
| A small limit on open exchanges, once they have stood above it | A limit that suits one machine throttles a link of 40,000 a second, and then its demand stays above the limit for ever |
| A multiple of the link's usual rate | A link that was idle has no usual rate, and its first real load would be refused |
| After filling the gateway, four fifths of the rate that it then carried | It wastes a fifth of the engines under steady overload, and still leaves a shared machine nearly full |

So people set the rate, with `--max-rate`. A rate acts from a surge's first moment, on every kind of request, and the operator's delays cannot move it. Its burst is now a quarter of a second.
The rate and the gateway's capacity are now checked before the body is read. Under a release schedule they are still checked after it, so that the refusal can go on the schedule.

| Three links on 14 cores, at 3,000 a second. The first goes from 1,400 to 12,000 | The other links | Its answers, median | Its refusals |
|---|---|---|---|
| No surge | 22 | 13 | none |
| The shedder | 134 | 1,007 | 1,554 |
| No shedder, and no rate | 180 | 2,728 | 3,039 |
| **`--max-rate 2200`** | **22** | **13** | **6** |

| Eight links and two gateways on 32 cores, at 20,000 a second. The first goes from 5,400 to 25,000 | The other links | Its answers, median | Its refusals |
|---|---|---|---|
| No surge | 21, and the 127 above | 13 | none |
| The shedder | 228 | 27 | 1,365 |
| No shedder, and no rate | 181 | 1,186 | 1,604 |
| **`--max-rate 8000`** | **33, 51** | **14, 14** | **70, 116** |

So both targets, 5 ms for the others and 50 ms for a refusal, are met on the small cluster and missed on the large one. There the surge and its refusals still take nearly five more cores, clients included.
The late refusals spent 54 and 100 ms unsent, and nine in ten refusals took about 3 ms at most.

**A bug that the shedder had hidden.** In the large run with no rate, 1,971 requests of the other links were refused. A gateway offered each of its taps all the room in the stand-in,
so one link could fill it. Each link now has room of its own. On 14 cores, with `--hot 16 --http2`, that took the others' refusals from 121 to none. They lost nothing in the tables' other runs.

`lab/bench/slowest.sh ./tapseal surge` measures this, and with `MAX_RATE=0` sets no rate.
A refusal now costs little but the kernel's read and write, and their TLS. Parsing no longer shows in its profile.

**What is left.** With no rate set, a surge slows the others about as much as it did, and its own answers wait for a second or more, until it reaches the gateway's capacity.
Outside engines and imitated accelerators have one queue for all their links, so those links need rates to keep each other from being refused.

## Long prompts and unruly clients

With `--prompt-scale 2 --unruly 0.1` we found no fault of its own, only more work. Half of the unruly requests end their connections, and the handshakes that follow took 6% of a tap's time.
Compressing the prompts, then with zstd, took a third of a gateway's. At 30,000 a second the bare server and the generator alone took 21.5 cores, which leaves the audit about five of the 27.
That is not enough: at 30,000 a second the cluster refused 18%, and first tokens took seconds. At 20,000 it refused nothing, with a median of 18 and a p99 of 385, of which 265 were spent unsent.
