# Real engines at full speed

**The problem.** [The plugin for vLLM](vllm-plugin.md) had never been timed, its attention was slow on long prompts, and it refused adapters. [llama.cpp's recipe](batch-invariance.md) lost a third of its throughput.
Every run here used SmolLM2-135M unless it says otherwise, on four cores of an AMD EPYC whose load average was 50 to 140. Times vary by about 15%.

## Attention

Milliseconds of one thread for one layer, with eight query heads and two cached heads of 128. Each is the best of three.

| Context | 128 tokens of a prompt: stock | Spans of eight | **Our kernel** | One new token: stock | **Our kernel** |
|---|---|---|---|---|---|
| 2,048 | 8.0 | 8.1 | 8.1 | 0.24 | 0.12 |
| 32,768 | 143 | 442 | 131 | 5.7 | 2.6 |
| 131,072 | 697 | 2,562 | 647 | 31 | 19 |

Each span of eight reads all the keys and values again. We guessed that blocks of 32 would help the prefetcher, but spans took 452 ms with them and 423 without.
vLLM's kernel derives its tiles from the number of queries and the L2 cache, so no argument can mend that. `attention.cpp` has fixed tiles instead, and replaces two of the four fixes. It also reads a cached head once for all its query heads.
It does about 130 GFLOPS in float32. It uses no AMX, so it should lose to stock on a Xeon's prompts; that was not tried. The spans are in `experiments/vllm`.

## Weights, runs and adapters

The hash is of the tensors in memory, since a file's hash says nothing of what was loaded. vLLM drops a matrix once it has packed it, so the hook is just before that. The hash guards against mistakes only: a cheat can report any.

vLLM's LoRA code for processors indexes its slots by -1 for a request with no adapter. So such a request gets a batch-mate's adapter. The plugin groups rows by slot, and multiplies in doubles, where these sums are all but exact.
vLLM may read an adapter from disk again at any time. It is hashed each time, and a change stops the server.
Our first version passed its tests in Python, and crashed both servers of a cluster. The likely cause is a scored prompt, for whose logits vLLM keeps the batch's rows. The crash ended once adapters of the last layer were refused, and their code removed.

With one `top_p` in a batch, vLLM sorts every row. The plugin sorts only that row.

conda's torch cannot load the vector code that it compiles unless Sleef is preloaded. It then silently compiles scalar code, which would have flattered us against stock.
vLLM 0.32.0 also fails to load its own compiled model, with or without the plugin, so each start compiles for 45 s.

## llama.cpp

Seconds of one thread for 16 requests at once, with 8-bit weights, prompts of about 150 tokens and answers of 48. Each is one run.

| Build and flags | Prompts | Answers | With log-probabilities | Same bits alone, of 4 |
|---|---|---|---|---|
| Stock: native, flash attention | 8.8 | 6.2 | 6.4 | 0 |
| Stock, with no flash attention | 9.1 | 6.5 | 6.9 | 4 |
| That, with AVX2 only | 11.4 | 6.0 | 6.9 | 2 |
| Native, with no flash attention or llamafile | 14.0 | 6.7 | 6.6 | 4 |
| The old recipe: AVX2, and neither | 21.8 | 9.0 | 8.8 | 4 |
| The old recipe, with one cache for all slots | 29.9 | 50.2 | 58.4 | 1 |
| **AVX2, and llamafile for a lone token too** | 11.5 | 5.8 | 6.2 | 4 |
| That, native | 10.6 | 6.6 | 5.8 | 4 |

So nearly all the loss was llamafile's kernels, whose only fault is that they decline a product of one column. One changed character mends that, at the price of no longer running unchanged source.
Four requests prove nothing, as the second row shows. `engine check`, with 16 slots against one, replayed all of 1,936, 971 and 972 answers of the test model in F16, Q8_0 and Q4_0, and 191 of SmolLM2.
Repacking stays off, and was not timed on weights that use it. `GGML_NO_IQ_PANEL` comes from reading the source.

Log-probabilities add a softmax and some JSON to each token. In a profile of SmolLM2, the softmax had under 3% of the samples. The [11%](engine-cost.md) belongs to the tiny test model, so we left them alone.

## Replay on vLLM

`engine check` compared compiled servers with batches of 16 and chunks of 512 against ones with 12 and 200, one of which had two threads. With the seeds 1 to 3, **3,159 of 3,159 answers replayed**, and 81 requests were declined.
With the lowest bit of 1,000 weights flipped, the reported hash differed, and so did 5 of 5 answers.

The cluster's soak, with its faults, wants eight cores. It had four, and **has not passed on the plugin**. Neither run had a mismatch.

| `-vllm -answers 3000` | How it ended |
|---|---|
| The test model | **Failed**: at 200 samples a second, [the audit was overloaded](bugs/overloaded-audit-stops-service.md), and 54 requests got 503. We stopped it after 4,335 matching challenges |
| `-smollm2`, with batches of 16, replayed in 8, 12 and 16 | We ended the load after 13 minutes and 1,570 requests. By epoch 56, 1,004 distinct answers had been opened, and by epoch 79, 1,400. **Epochs 1 to 75 had been judged** when we stopped it, before its own checks of the bundles and of the receipts' seals |

The second had only three faults, two kills and a stop, because each restart compiled for four minutes. While it waited for verdicts, its own listing of epochs took over a core, so it now pauses.
The plugin's tests, and that of an adapter on a cluster, pass. In the demo on a cluster, the test model's rounded weights gave mismatches, and its true ones none.

## Throughput behind a cluster

`lab/engine/speed.sh DIR vllm` gives each server one core, for its model and its HTTP. Stock is compiled, with its cache and chunks, and gets no seeds, which would crash it. Prompts have about 260 tokens, and answers 64.

| How the turns went, in the order that we tried | Stock, tokens/s | Audited | Share | By turn |
|---|---|---|---|---|
| One side at a time, 40 requests | 143 | 112 | 78% | 70, 100, 82, 66 |
| Both at once, 32 requests | 169 | 129 | 76% | 62, 92, 83, 72 |
| **Both at once, 120 requests** | 182 | 173 | **95%** | 86, 100, 102 |

Each row is one run. In the first two, the plugin without a cluster gave 113% and 92% of stock, or 89% and 92% with log-probabilities.
We think that short turns overstate the audit's cost: 32 requests are exactly two batches, and one probe then adds a third. That was not traced, and the gateway's code changed between the runs.

We then gave each server a core to itself, though other cores stayed busy. vLLM's servers were started once, with the script's flags, and swapped cores between runs. Every verdict was a match.

| Engine | Stock, tokens/s | Audited | Share | By turn |
|---|---|---|---|---|
| vLLM | 165 | 156 | **94%** | 93, 91, 100 |
| vLLM | 142 | 150 | **105%** | 110, 115, 93 |
| vLLM | 143 | 126 | **88%** | 96, 92, 78 |
| llama.cpp, with 60 requests a turn | 57 | 48 | **83%** | 74, 81, 97 |

vLLM's mean is 96%, against a target of 90%, but one run missed that, and the noise is larger than the cost. A first run, which we stopped, gave about 72%: [its clients had no key](bugs/bench-engine-sent-no-key.md).

An earlier run on llama.cpp gave no figure: the audit had not caught up two minutes after the last answer. The checkers' one core was probably too slow for a sample every 5 s. The script now draws one every 20 s.
From the table above, llama.cpp alone gives about 85% of stock with log-probabilities, where the old recipe gave 49%.

### On a quiet processor without AVX-512

At `88e93c03`, `lab/engine/speed.sh DIR llama --turns 2` had six cores of a quiet AMD EPYC VM. Each run had 12 verdicts,
all matches.

| Stock, tokens/s | Audited | Share | By turn |
|---|---|---|---|
| 62 | 65 | **105%** | 102, 108 |
| 57 | 62 | **107%** | 108, 106 |
| 60 | 63 | **104%** | 107, 101 |

The 83% above was on a busy processor with AVX-512, which stock uses and our build does not. So both figures stand.

vLLM gave no figure on such VMs. Its runs did not end within 350 s. At `0f0b5302`, three side by side on four cores each
printed no turn within 820 s. Unaudited vLLMs were also [over three times slower](placement.md#four-vllms) there.

## SGLang

SGLang 1.0.1 ran on a processor in batches of one, unchanged but for its hash kernel, which we supplied in NumPy. `engine check` replayed 17 of 17 answers of the test model on that same server.
Two longer checks, one with SmolLM2, were stopped after a few minutes with no result. Its deterministic mode refused to start with `torch_native`.
