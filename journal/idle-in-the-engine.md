# Idle work in the engine's loop

**The problem.** [On real cores](real-cores.md), a half-busy engine left 67% unexplained, and 10% of training was lost in the noise. An engine with any request runs steps back to back, however small. If training slows it, its batches only grow, so neither its answers nor the idle work need change.

| Option | For and against |
|---|---|
| A worker of low priority, in a process of its own | It gets nothing while any request is open. On a GPU, each of a step's kernels would wait behind it |
| **Slices of a millisecond in the engine's own loop, and steps that keep to a tick** | Chosen. Steady traffic then has steady batches, so training can come only out of idle work. The tick sets each stream's pace |

It is off by default, because `POST /idle` takes no API key.

All runs are of vLLM 0.32.0 and SmolLM2-135M in bf16, on one core of an AMD EPYC VM with a load average of 40 to 200. **That core is not steady:** the Go worker alone did 43 to 83% of its peak, from one minute to another.

## What it costs the engine

With a tick of 0, we asked for 16 tokens at a time, in 20 turns with idle work and 20 without. Times are in milliseconds, without and then with.

| Streams | Median gap between tokens | Its p99 | Median first token |
|---|---|---|---|
| 1 | 32.7, 33.4 | 71, 60 | 91, 97 |
| 8 | 34.7, 33.6 | 53, 52 | 355, 335 |

So a step gains about a millisecond at most, which is within the noise. Through HTTP, the plugin did 2.85 × 10¹¹ multiply-adds a second, and the Go worker 2.78 soon after. With units of 128 steps, it did 3.19.

## Whether training shows

    TAPSEAL_IDLE_TICK_MS=100 MODEL=smollm2 tapseal drill-cores --cores 4 --in-engine --latency 0 \
      --engine 'lab/engine/vllm/serve.sh DIR $PORT 32 --served-model-name measured' \
      --numbers bf16 --token-work 134479872 --rate 1 --training 0,0.1 --epochs 4

That `token_work` is the sum of the model's matrices. The rates were measured.

**That run failed to show it.** Honest epochs left 69 to 79% unexplained, and those with training 73 to 79%. Answers explained 4.6 points. The two were seven minutes apart, and another cluster shared the audit's cores during the second.

So we had the job rest and train in turns, with `--rate 0.5 --training 0.1 --turn 30s --epoch 10s --samples 60`. A first run of 72 epochs was lost unread, to a fault of the drill. We stopped the second after 29, and read them from the console.

| Epochs | Unexplained |
|---|---|
| 10 at rest | 61% (46 to 79) |
| 10 with 10% of training | 66% (52 to 83) |
| The rise within each of the five minutes | 6.5, 3.5, 3.0, 2.7 and 8.5 points |

**Training showed against the turn beside it, every time, but no fixed budget would have told the two apart.** The honest share drifted by 33 points. A tenth of the time cost only five, since the core ran at about half its peak. Answers explained 2.0 points, and the samples' margin was 1.9.
A cheat with a steady core and perfect kernels could train with all the rest of the honest share, about 59 points.

Two tries with a core of its own on a quiet VM, at `88e93c03` and `0f0b5302`, gave no figure. Those processors had no
AVX-512 VNNI, so the drill refused to start.

**Not measured:** a whole hour, a core of its own, and the same traffic with no tick.
