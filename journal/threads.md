# Threads, and a backlog that fed itself

**The problem.** On 32 cores, 25,000 requests a second took 19 cores and had a median of 15 ms. Or else, in the next trial of the same build and the same requests, it had a median of 50 to 400 ms, and never recovered.
The bare server carries 40,000 a second with as little to spare, and does not do that.

Figures are from VMs with 32 AMD EPYC cores, in trials of 5 s with no draw: `tapseal load --seed 7` against `tapseal up --https --taps 8 --epoch 1h`. They are times to the first token in ms.
"Stolen" is in cores. It is partly our own doing. Thirty-two busy loops lost 1.5 cores to the host, a minute after a cluster had lost 7 to 10. An idle core of a VM sleeps, and each wake-up waits for the host.

## The roofline

Such a machine [is full at about 27 cores](overload.md#why-cores-are-idle-meanwhile). One burst in a hundred of the reference load is 1.55 times its mean, for 50 ms.

| Cores | 20,000 a second | 30,000 | 40,000 |
|---|---|---|---|
| The bare server | 10.2 | 14.2 | 17.6 |
| The load generator | 2.6 | 3.9 | 4.6 |
| Left of 27, on average | 14.2 | 8.9 | 4.8 |
| Left in such a burst | 8.9 | about 2 | none |

The audit cannot take less than about 100 µs a request: 45 to compress 5.5 KB, 5 to hash it, and the rest to encrypt it and carry it over two more sockets and onto a disk.
At 40,000 a second that is 4 cores before a single frame is paid for. So **that rate is out of reach on this machine with this model**, and 30,000 would need frames to be free.

## The backlog

In the bad trials the taps took 6.7 cores and not 4.5, and the generator about 6 and not 3, for the same requests. We blamed TLS handshakes. But the median stream now had a gap of 45 ms, where in a good trial it has none, since it arrives whole.

The stand-in gave every open answer a token in turn. Once a burst had left it a backlog, each answer took 200 ms, and was cut into as many as 13 pieces. Each piece is a write and a read on a socket.
That cost five or six cores, which kept the backlog there.

The stand-in now answers 32 exchanges at a time on each worker, in order of arrival, as it already did on imitated accelerators, and as real engines do beyond their largest batch. An answer gives up its place after 1,024 tokens.
**This changes the stand-in's scheduling, and the bare server has it too.** Its arithmetic and its cost are the same, and so is its behaviour until a worker has 10 ms of work waiting.
A real engine at a real pace has no such loop, since it can make no more pieces than tokens.

## Idle threads

Go wakes an idle thread whenever one goroutine hands work to another. Eight taps with six threads each switched 55,000 times a second at 20,000 requests, and with two threads each, 29,000 times. That saved 0.9 of their 4.9 cores.
But the busiest link needs five threads at a real model's pace, and nobody knows beforehand which link that is. So a tap, a vault or a replica now runs twice as many threads as it has used cores in the last two seconds, and one more.

| 25,000 a second, in turn | p50 | p99 | Stolen | Taps, vaults and replicas: cores | Their switches a second |
|---|---|---|---|---|---|
| Before | 462, 66 | 3,133, 575 | 4.6, 0.4 | 9.6, 9.7 | 41,000, 72,000 |
| Threads follow the load | 303, 55 | 1,904, 280 | 3.8, 1.2 | 8.5, 8.7 | 34,000, 52,000 |
| and a backlog is answered in turn | 52, 17 | 616, 74 | 4.8, 0.8 | 7.4, 7.8 | 41,000, 65,000 |
| and a gateway has 17 threads, not 12 | 89, 16 | 1,550, 64 | 6.3, 0.5 | 7.3, 7.7 | 34,000, 65,000 |

The last step shows no gain. We kept it, since with 12 threads the busier gateway's model is at its limit in bursts. None of these rows is within 25 ms. They are at the edge on purpose.

## What did not help, or not enough

| Idea | Result |
|---|---|
| Each role on cores of its own: 3 for the vaults, 3 for the replicas, 10 for the taps, 16 for the gateways | At 2,500 paced requests a second it won four pairs of four (p99 34, 38, 50, 27 against 64, 77, 64, 36), and saved a core. Flat out at 25,000 it prevented no collapse. It needs a machine with nothing else on it and a known mix of traffic, so `tapseal up` does not do it. A `--hosts` file can, with `taskset` as each node's prefix |
| Gateways under `SCHED_IDLE`, so that everything else comes before the model | They starved, and a sixth to a third of requests were refused |
| Busy loops under `SCHED_IDLE`, so that no core ever sleeps | Stolen time fell from 7.8 cores to 1.4, and the latency was no better |
| One thread for each vault and replica | A third less processor time for them, and commits of 28 ms, because a sync then stops the only thread |
| Requests sent to the gateway every 1.5 ms, not every 0.5 | Nothing that showed |

An idle cluster of eight links takes 1.7 cores, for polling, heartbeats and probes. No one of those is more than a twentieth of it, and we left them.
