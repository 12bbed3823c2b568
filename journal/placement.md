# Which server gets a call?

**Problem.** A gateway chose its least busy server. On four llama-servers, 16 conversations of 8 calls then had 38% of their prompt tokens computed, against 14% with each kept on one server.
Each gateway also sent each server ten status requests a second, so 1,500 servers took 1.5 cores.

## Keeping a conversation in one place

| Option | Result |
|---|---|
| Hash the start of the prompt | Not built. Agents share a long system prompt, so they would share a server |
| Hash the first turn, with a bound on load and no memory | Not built. Sixteen conversations fall on four servers with 6 on the fullest, on average, and one that is moved for load moves back and forth |
| Each gateway remembers its own placements | Measured by accident, since the lab's gateways at first dropped the service. With two gateways, 1.35 times the pinned tokens on llama.cpp, and 1.30 on vLLM |
| Ask a gateway that owns the conversation | Not built. It puts a round trip and a timeout before each request |
| **Gateways tell each other their placements and loads, and wait for nothing** | 1.01 times, on the same llama-servers, with or without `prompt_cache_key` |

Placing takes 4 µs among four servers, 28 µs among 1,500, and about 1 µs more for each kilobyte of prompt (`BenchmarkPlace`, on a busy machine).

Two things went wrong.

- **Old news makes gateways rush together.** With 32 gateways and 10,000 new conversations a second of one system prompt, a server got 313 where the mean was 40. The family of servers now grows with the square of the gateways, and each conversation looks at four of it. The fullest then has 54.
- **A probe counted as much as a conversation,** so 16 were placed as 5, 4, 4 and 3, and stayed so. The prompts' bytes now break ties.

We did not build moving conversations to even out small differences. A move costs a whole prompt, and the load dips between any two calls.

## Four vLLMs

```sh
MODEL=smollm2 tapseal bench-fleet --serve 'taskset -c $N lab/engine/vllm/serve.sh /tmp/vllm $PORT 16'
```

One run of two rounds, with `--calls 5`: 16 conversations, answers of 128 tokens, and two gateways.

| | Prompt tokens computed, of 144,000 | Tokens a second, in each round |
|---|---|---|
| Pinned, unaudited | 25,617 | 204 and 170 |
| Audited | 25,783, or 1.006 times | 142 and 116, or **0.69** |

All shared four cores of a busy machine, of which the cluster's nodes took about one, and the checkers' server a third of one. The servers' shares of the output were within 8% of the mean.

We repeated it with a core for each server, one for the checkers', and three for the cluster. This is one run of three rounds of six calls, on servers that were started beforehand. All 21 verdicts were matches.

| Round | Pinned, tokens a second | Audited | Share | What the servers' logs and the cores' counters show |
|---|---|---|---|---|
| 1 | 165 | 176 | 1.07 | Other programs took up to a fifth of the servers' cores, so it tells nothing |
| 2 | 205 | 187 | **0.91** | The conversations were placed as 5, 4, 4 and 3. Three servers were idle for about the last 10 s of 66 |
| 3 | 206 | 193 | **0.94** | They were placed evenly, but one server was slower than the rest, and ended last |

The servers computed **0.989 times** the pinned prompt tokens. The tool's total for throughput is 0.975, but only thanks to round 1. The two quiet rounds give **0.93, which misses the target of 0.95**.
A round lasts as long as its slowest server, and no new conversations come to fill the others. We guess that two gateways placed their last conversations at the same instant, on the same server; that was not traced.
In a profile of a server, products took 32%, attention 21%, and sorting for `top_p` 14%. Both sides pay for those.

At `0f0b5302`, two runs with `--rounds 2` shared a quiet VM without AVX-512. Each had a core for each server and two for
the cluster. **Neither counts:** both were stopped after 820 s, in their second round and before their verdicts. An
earlier try had been stopped after 350 s. Their first rounds fall on both sides of the target:

| Pinned, tokens a second | Audited | Share | Prompt tokens computed, pinned | Audited |
|---|---|---|---|---|
| 54.7 | 48.1 | 0.88 | 17,469 | 16,450, or 0.94 times |
| 56.9 | 58.4 | 1.03 | 16,898 | 15,568, or 0.92 times |

## Knowing what is behind a URL

A run that names itself is checked once. Each request names the run, and each response must. That needs no timers.
A balancer in front of several runs would fail that for ever, so a URL at which a run answers again after another is treated as naming none.

None of `sight.go` could go, since llama.cpp and SGLang name no runs. It now applies only to them, and in a large fleet only while they are in use. A rest counts as a gap, so the protection is the same, and the first request after it waits for a check.
Our first version forgot that an idle link has probes. Each woke another server: 165 status requests a second on 200 servers, against under 45 now that a light load keeps to a few.

| 1,500 imitated servers, no customers, a busy machine | A gateway's cores |
|---|---|
| They name their runs; probes once a minute | 0.06 |
| They do not; the same probes | 0.08 to 0.09 |
| They do not; the far more frequent probes of `tapseal up` | **0.29 to 0.36**, still after three minutes |

The last missed the target of 0.1. Each open probe widened the choice by four servers, and later probes woke them all: six probers kept 25 of 100 awake. Now none is woken while one of those is awake and idle.
One run then gave 0.05 to 0.08 cores, from 80 s after the last server had passed its check. Its servers were 1,500 paths of a caching proxy to one llama-server, which is another imitation than the table's.

## Routers

SMG 1.13.0 in front of two vLLMs replayed 96 of 96 answers of `engine check`. It failed one request of 100 that vLLM takes. On a cluster, 99 of 99 verdicts were matches.
sglang-router 0.3.2 refuses `"min_tokens":0`, and drops `return_tokens_as_token_ids`, so its answers would have other metadata. We left it out: a dialect is a format.

## A gateway that is full or slow

A tap used only its first gateway. Spreading evenly would double the frames, which is what the vaults and replicas pay for. So it moves on only if the first is full, or if most of its exchanges have had no output for a second.
The operator could already choose the gateway, by saying that it refuses, so this gives it no new choice.
