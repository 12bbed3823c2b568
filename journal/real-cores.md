# The compute claim on real cores

**The problem.** The claim had met only imitated accelerators, on which it holds by construction. Our Go worker did 0.5% of a core's int8 peak. With a PyTorch worker, an honest operator had 56% unexplained,
while a plain C kernel did the products at over 80%. A cheat with that kernel could have trained with the difference. [docs/compute.md](../docs/compute.md) has the result of this work.

## The roofline

A Zen 4 core does one `VPDPBUSD` of 64 multiply-adds in a cycle, which we measured as 2.3 × 10¹¹ a second. Zen 5 does two. Against that, on paper, a unit's other costs are:

| Cost | In multiply-adds' time | Of a unit of 256 × 1,024 × 32 |
|---|---|---|
| Mixing an entry | about 25 | 2.5%; it falls with the width |
| A byte of ChaCha20, in package `chacha20`, which is plain Go on amd64 | about 500 | 7% |
| The same from `chacha20poly1305`, which has AVX2 | about 100 | 2%; it falls with rows × steps |
| SHA-256 of the row sums | | under 0.1% |

So the definition allows over 90%, and we left it alone. The known answers are as they were.

## The kernel

The usual kernel has columns in its lanes. It would have to repack the weights for each unit, and add across lanes for each row's sum. Ours has rows in its lanes, and needs neither. The price is that rows are rounded up to 32.

`go test ./idle -bench Unit`, on one core of a Zen 4 VM, for whole units:

| Rows × width × steps | Of the peak |
|---|---|
| 256 × 1,024 × 32, the default | 91 to 93% |
| 128 × 512 × 256 | 88 to 93% |
| 256 × 1,024 × 8 | 77 to 80%: too few steps for its weights |
| 240 × 4,096 × 32 | 80%: 16 rows are padding |

- **Prefetching.** We had thought that eight sequential streams needed none. On Zen 5, the steps of 256 × 4,096 went from 55 to 76% of the peak to 84 to 95% with it.
- **Other tiles.** We timed the bare loop with 32 × 8, 64 × 4 and 48 × 8, unrolled and not, on twenty Zen 5 VMs. They were within 4% of each other on all but the three busiest, so the plainest stayed.
- **AVX2 and Arm** get the portable code, which is 170 times slower. A second kernel would be as much to read again, and helps only checkers that have no newer machine.

## Giving way to the engine

The worker runs under `SCHED_IDLE`, so the kernel takes the core from it in mid-step. That needs no change to the engine, and no short steps. It works only within a session and a control group.

The drill times the half-busy engine in turns of 2 s, with idle work and without, and with the same arrivals. These are all 13 runs on Zen 5 VMs, by how busy the engine really was:

| Busy | Runs | Change in a whole answer's p99 | In the first token's |
|---|---|---|---|
| 45 to 57% | 10 | −50, −33, −32, −22, −12, −12, −7, −6, −4, +2% | −65 to −5% |
| 59 to 61% | 3 | +6, +12, +16% | 0 to +21% |

The median answer was faster with idle work in all of them. We suppose that a virtual core which never halts keeps its place on the host, and so we would not expect that gain on bare metal. Two rehearsals of 20 s, at 68% busy, gave −16% and +99%.

## The drill

**The truth** is the processor time that the kernel charges to the training job, which the drill pauses to hold it to its share. So any program can be the job. The default is a small language model in Go, so that the drill needs no framework.

**The declared rate** is the best 100 ms of ten seconds. A mean would flatter the worker, but a rate that the hardware can exceed bounds nothing.

**Our wrong guess was that a VM has quiet cores.** Its cores are hardware threads, whose siblings belong to strangers. One core's peak moved between 2.0 and 4.5 × 10¹¹ within a minute. Timed in turns of 25 ms, the products stayed at 85 to 97% of the peak of that moment.
All the rest of that movement is unexplained. These are the means of epochs with no traffic, on every VM that finished:

| Cores, and epoch | No training | 3% | 10% | 30% |
|---|---|---|---|---|
| Two, 30 s | 28.8 | 33.6 | 35.8 | 58.0 |
| | 28.3 | 33.6 | 36.4 | 50.4 |
| | 45.4 | 50.3 | 51.4 | 57.8 |
| One, 20 s | 25.5 | 20.2 | 30.7 | 45.5 |
| | 22.6 | 38.6 | 36.8 | 50.1 |
| | 22.8 | 31.8 | 36.0 | 50.5 |
| | 25.3 | 29.5 | 37.8 | 54.5 |
| One, 10 s, on eight more VMs | 14.1, 21.9, 23.1, 24.9, 28.3, 29.9, 31.2, 40.0 | | | |
| One of a crowded Zen 4 VM, 30 s, with frequent probes | 27.2 | 23.5 | 27.9 | 45.4 |

With the engine half busy:

| Cores, and epoch | No training | 3% | 10% | 30% |
|---|---|---|---|---|
| Two, 30 s | 68.6 | 64.6 | 70.6 | 87.0 |
| | 67.0 | 72.5 | 74.2 | 88.5 |
| One, 20 s | 66.6 | 66.2 | 67.4 | 85.8 |
| | 66.6 | 64.2 | 73.0 | 85.3 |
| One of the Zen 4 VM | 63.3 | 62.9 | 67.9 | 85.9 |

The aim of at most 25% is met only by the mean of the chosen one-core runs, and narrowly. We had no bare metal.
The noise also cuts the other way. One honest epoch had 3.1% unexplained, which is less than the worker wastes, so that core had become faster than its measured peak. A shared core has no rate that a treaty could rest on.

We chose the VMs by a minute of `tapseal idle measure`: six of twenty, and then the steadiest of twenty-four more. The first one-core runs were lost to a bug in the checkers, since mended, which held up the archiving that the drill waits for.

**Answers explain almost nothing here.** llama.cpp does about 1% of the int8 peak on this model, so half of a core earns 0.4 points. No `token_work` can mend that, since it must be the least that any implementation needs.

## Clients whose answers earn nothing

On imitated accelerators, clients that send seeds or hang up can put an honest operator over its budget. The finding is no violation, so P7's words hold, but it is unwelcome.

| Remedy | Why not |
|---|---|
| Credit such answers, up to `served_cap` | The operator sends them to itself, answers from a cache, and trains. The figure would be false under an attack that we know, against P10 |
| Show them apart, and make no finding of them | The same attack, and the same record |
| Put the nonce into them too | A seed would no longer repeat its answer |
| Credit the committed tokens of a cut answer | Sound, but a client can hang up before the first token, or send a seed |
| **Keep the engine to part of the capacity, with a budget that covers that part** | Chosen. It needs no code, and its price is in the accord for both parties to see |

On real cores seeds make no difference that we can measure: half busy, 69% was unexplained with them, and 67 and 69% without.
With the engine kept to one core of two and flooded with seeded requests (`--reserved 1 --busy 1 --seeded`), 60 to 66% was. A flood that fills the vaults still stops idle work, as any outage does, and `--max-rate` is the guard against that.
