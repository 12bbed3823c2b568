# What the audit costs in front of llama-server

**The problem.** The audit should take at most 10% of llama-server's throughput, log-probabilities included, and add at most 25 ms at p99. We had only the server's
[processor time](batch-invariance.md#what-it-costs), from a busy machine. **Both targets are missed** on the test model. [performance.md](engine-cost.md#in-front-of-llama-server) has the figures.

## How to measure

| Design | Result |
|---|---|
| One server process for both sides | Not built. The same prompts are needed to get the same tokens, and the second side would find them in the server's prompt cache. |
| A new server, and a new cluster, for one long turn of each side | Fifteen runs gave losses from 0.3% to 33.7%, with a median of 14.8%. The direct side alone ranged from 1,705 to 2,188 tokens a second. It always went first, while the runs beside it had no cluster yet either. |
| **A server for each side, and turns of three seconds** | Eighteen runs gave 4.0% to 17.1%, with a median of 11.3%. |

Three more runs of the second design stopped, because the benchmark took a 400 for a failure. llama.cpp gives up on about one answer in a thousand, most likely when the model samples
bytes that are not UTF-8. Such an answer now counts if every side abandons it.

## Where the throughput goes

The last design has a third side: the server alone, asked for log-probabilities. It loses 10.0% (4.7% to 15.4%). The whole cluster loses 2.6% more than that side does (−4.6% to 6.6%).
So little is left to gain in the gateway or the tap, and we looked for a cheaper way to ask. This is the server's processor time for 96 answers of 64 tokens, from one run of each under `perf` on a very busy machine:

| Request | All threads | The thread that runs the model | Bytes in one stream | What is new in the profile |
|---|---|---|---|---|
| No log-probabilities | 7.5 s | 4.6 s | 18,000 | |
| **`n_probs: 1`** | 8.0 s | 4.8 s | 30,700 | A second softmax over the vocabulary (`get_token_probabilities`, `expf`), and building JSON |
| `n_probs: 1, post_sampling_probs: true` | 9.6 s | 5.5 s | 30,000 | Sorting the whole vocabulary for each token: 9% of all samples |

We had guessed that post-sampling probabilities would be free, since the sampler has computed them already. They are dearer, because the server sorts the candidates before it reports one.
At temperature 0 they should also always be 1, which would say nothing about the weights.

We did not build the other options. A hash of the tokens alone misses weights that are changed too little to move a token. Asking for log-probabilities in only some requests tells the engine which ones
can be checked. A patch that made the server hash its own logits would be cheapest, but operators would no longer run an unchanged server. So the adapter stays as it was.

## Where the latency goes

At the median, the first token comes about 4 ms later, and the longest gap is 10 ms longer, which is how long a gateway holds a small frame. Those two stayed within the target at p99 in every run.
What misses is the time for the whole answer. A server that is a tenth slower has more answers under way at the same rate, and each of them slows the others. At half load, log-probabilities alone
added a median of 34 ms to that p99, and the whole audit 69 ms. Both vary by more than that between runs, which had only about 200 answers each.

## What is left

The test model takes about half a millisecond for a token, so a fixed cost for each token weighs heavily. The share should be smaller for a large model, although its vocabulary is larger too. We have not measured one.

## In front of llama-server

Here the baseline is the server used directly: in cleartext, with the same flags, sampling settings and seeds, and with no log-probabilities. The audited side is the same server behind a whole cluster
with two HTTPS links. The server has 16 slots and one thread for the model in `lab/engine`, which has 2.3 million parameters. Answers are streamed, and have 64 tokens.
The checkers' server runs on other cores, since it belongs to other parties. The baseline is already [batch-invariant](../docs/engines.md), and that has a cost of its own.

Each figure is the median of the runs, followed by their range.

| At saturation, 18 runs | Tokens/s | Requests/s | Lost | Within 10%? |
|---|---|---|---|---|
| Direct | 1,862 (1,662 to 2,069) | 29.1 | | |
| Direct, with log-probabilities | 1,702 (1,450 to 1,828) | 26.6 | 10.0% (4.7 to 15.4) | |
| Audited | 1,671 (1,446 to 1,767) | 26.1 | **11.3%** (4.0 to 17.1) | **no**: in 7 runs of 18 |

| Open-loop load, 6 runs each | Direct p99 of a whole answer | Added at p99: first token | Longest gap | Whole answer | Within 25 ms? |
|---|---|---|---|---|---|
| 10% of the direct throughput | 84 ms | 5 ms (1 to 8) | 7 ms (5 to 9) | 14 ms (−16 to 51) | in 4 runs of 6 |
| 25% | 112 ms | 3 ms (−1 to 5) | 9 ms (7 to 10) | 23 ms (−16 to 83) | in 3 runs of 6 |
| 50% | 240 ms | 8 ms (2 to 12) | 7 ms (5 to 12) | **69 ms** (−18 to 175) | **no**: in 2 runs of 6 |

All 7,896 requests had the same outcome on every side, and all 1,165 verdicts were matches. Most of the cost is [the server's own work on log-probabilities](engine-cost.md).
A run had only 34 to 243 answers at its load, so its p99 is one of its three slowest answers. The machine was virtual, with 32 AMD EPYC cores, and did three runs at once, each on ten cores:

```sh
lab/engine/install.sh /tmp/engine && go build ./cmd/tapseal
taskset -c 6-9 ./tapseal bench-engine --turns 4 --requests 80 --duration 3.5s --load 0.5 \
  --serve 'taskset -c 0-3 lab/engine/serve.sh /tmp/engine $PORT 16' --replay 'taskset -c 4-5 lab/engine/serve.sh /tmp/engine $PORT 4'
```

With only `--serve` and `--replay`, it takes about twelve minutes, and has more answers to go by.
