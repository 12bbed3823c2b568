# `top_p` on GPUs, and a check that climbs

**Nothing here ran on a card.** vLLM's kernels ran in Triton 3.6's interpreter, with an H200's 132 multiprocessors, on SmolLM2-135M's logits in bf16.

## The problem

Our recipe for GPUs was `VLLM_BATCH_INVARIANT=1`. The sampler never reads that flag. A row with a `top_p` and no `top_k` goes to one kernel in a batch of up to 64, and to another above. An operator's batches are large and a checker's are small.

| Temperature, `top_p` | Rows of 256 that keep other tokens in a batch of 65: 0.32.0 | 0.33.0 | With the remedy, in both |
|---|---|---|---|
| 0.7, 0.8 | 6 | 7 | 0 |
| 0.8, 0.95 | 18 | 0 | 0 |
| 1.0, 0.95 | 58 | 0 | 0 |
| 1.0, 0.99 | 102 | 45 | 0 |

## The remedy

| Option | Result |
|---|---|
| Take `top_p` out of `accepts` | Safe, but many clients send it, and would get 400 |
| A plugin sets the private `_SPLIT_MAX_BATCH` to 0 | No row differs. But a checker that lacks the plugin then differs from the operator at any load, in one token of 2,000, which no known answer shows. And 0.36 has no such name, so the line would do nothing in silence |
| A fixed `top_k`, such as 16,384 | Needs no vocabulary, but cuts the tail at high temperatures, and does nothing for a smaller vocabulary |
| **A `top_k` of one below the vocabulary** | Chosen. It is in the request, so gateways and replayers cannot differ, and the operator has nothing to set |

With it, no row of 64 differed in a batch of 72 beside rows with other filters or none. A quarter of those rows were masked as by `min_p`, and a quarter as by a grammar. The kept tokens' mass was as near to an exact sort's as without the `top_k`.
The kernel searches the vocabulary twice where it searched once. We guess at a few tenths of a millisecond for each step, and could not time it.

vLLM tells its vocabulary only when it refuses a `logit_bias` beyond it. If a router hides that, the profile takes 32,000, which is safe for any larger one.

**Release 0.36 has a new sampler.** It adds a row's probabilities in 32 parts in a small batch and in 4 in one of 256, with or without a `top_k`. We repeated those sums in PyTorch, in the same types and blocks, and did not run the kernel. In a batch of 96, 127 rows of 128 got another total, by 2.5 parts in a billion on average. That is also the chance of another token.
At 20 samples a second of 200 tokens, an honest operator would be accused about once a day, and no check is long enough to see it. No setting of a request avoids it.

So the plugin has a sampler for that release. It sorts a row, and adds its probabilities as integers, for which no order can matter. It marks the server's version, so a checker that lacks it is not used. Without the mark, `engine profile` leaves `top_p` out. We guess that the sort takes 1 to 3 ms for 256 rows on a card.

## The plugin's portable part

| Option | Result |
|---|---|
| `--worker-extension-cls` | Not built. An extension can add methods but replace none, so hashing at load would need patches at import |
| **A subclass of whichever worker the device has** | Chosen. The flags are the same on every device, and the worker for processors is a subclass of it |

On 0.32.0 it ran on vLLM's own worker for processors, named its weights, and gave the idle work's known answers. There is no build of 0.36 for processors here, so we ran its Python on 0.32's kernels, with two of its checks switched off. It started, gave the same hash of the weights, and answered a task of idle work. It could not take a step, so **no answer has come through the plugin on 0.33 or later.** Parallel workers have not run either. [Both ran later](gpu-worker.md#the-newest-vllm-with-no-card).

That trial found two faults. The middleware read the chat template from an attribute that 0.36 lacks. And from 0.33 a dead engine has new words, which a checker would have believed as a rejection of the input, since it believes any from the plugin. Such a claim holds only for a release whose shortages we have read, so the portable part now marks its run, and is not believed.

## The check

An imitation that changes one `top_p` token in 2,000, in batches of over 64, passed the old check six times of six. Of 1,260 requests, 3 or 4 could have shown it.

The check now serves batches on both sides of each power of two, then 20,000 tokens of each filter in full batches, then prompts on both sides of each power of two, cold and cached. It replays at most 16 at once. A quarter of the concurrency, as before, would have put both sides above the threshold from 260 on.

It finds the server's largest batch by itself, since an operator who left `--concurrency` at 16 would have learnt nothing. No server reports its batches, so it counts the answers between their first piece and their last, and stops once under three fifths of a wave run at once.

| Engine, on three shared cores | Result |
|---|---|
| That imitation with 128 slots, `--concurrency 96`, five seeds | FAILED five times of five, after 367 to 752 answers |
| The same with no flag | FAILED after 13 s |
| The same with `--concurrency 16` | PASSED, as it must. It prints that larger batches are untried |
| The imitation without its fault, and no flag | PASSED, 2,457 answers in 32 s. It found the 128 slots |
| Our llama.cpp with 40 slots against 4 | PASSED, 2,043 answers in 202 s. It found the 40 |
| vLLM on a processor with 24, and `--requests 150` | PASSED, 503 answers in 37 s. It found the 24 |

## What profiles gained

- **A known answer of over 4,096 tokens.** SGLang takes attention's tiles of 2,048 and 4,096 tokens from its environment, and reports neither. Letters and digits alternate in it, so it takes 4 KB of the accord and not 20. Routine checks leave it out.
- **Cached against cold.** A node asks for the known answers under a fresh cache salt, and then for the longest again. We first did that for llama.cpp too. Two tests then failed, since a slow server's first check took one answer longer. Only our own build of llama.cpp is given a cache, so it is left out.
- **vLLM's parallel sizes,** from its `system_fingerprint`. Our first thought was to compare the whole fingerprint. But its hash covers `--max-num-seqs` and the weights' path, so every checker's server would have been refused.
- **Eleven more of SGLang's flags.** A large model's flags no longer fit a profile's 255 characters, so a hash stands for the last ones. `--enable-eplb` is refused outright, since it depends on the load.

No field was added to the profile, so every earlier digest stands. The new dialects are `vllm/4` and `sglang/4`.
