# Deterministic replay

**The problem.** A checker must be able to say that an answer came from the declared weights, with no false alarm in
millions of tries. But inference does not repeat: on a GPU, the same request served twice can give two answers.

We first measured why, on one H200 with bf16 and random weights. Over 15 batch sizes, a matrix product and an 8-layer Llama
each gave 3 distinct results. The content of the other rows, and a row's slot, changed nothing in 60 tries. We then served 16 greedy
answers with a batch size of 32, and replayed each. On its own, only one came out the same; padded to 32 with dummy rows, all did. So there the
batch's shape is the only hidden input.

## Options

| Option | For | Against |
|---|---|---|
| Compare with a tolerance (TOPLOC, DiFR) | Any hardware can check | The tolerance is a channel, reported at 0.07 to 0.29 bits a token. A verdict becomes a threshold, on which honest checkers can differ. |
| Batch-invariant kernels | No metadata at all | The operator pays on every request: SGLang reports about 34%. |
| Retain and replay whole batches | Works even if rows affect each other | One sample opens dozens of other users' prompts. |
| **Record each step's batch size, and demand the same bits** | Three bytes a token; the verdict is a comparison of hashes | The checker needs the operator's kind of hardware. The operator chooses the sizes, which is a channel too. |

The last assumes that rows do not affect each other. There are reports that they do with per-tensor FP8 scales and in
mixture-of-experts layers. Such a model would need invariant kernels for those layers. We have not tested one.

## A stand-in that has the problem

A model that always repeats would prove nothing. Ours is a gated recurrent cell, a residual layer and a two-level softmax over 256
words. As in a GPU library, the batch size picks how a sum is split (4, 8 or 16 products), and each part is rounded to bfloat16.
Replaying 200 tokens with the wrong sizes changed 95 to 100 texts in 100, for both sizes of model, greedy or sampled.

A transformer would be more familiar, but its cost grows with the prompt, and load tests would then measure the model.
Here each KiB of prompt is embedded by a chained hash and passed through the cell, so every byte counts and 8 MiB take 10 ms.

| `go test -bench . ./lab/model`, 32-core Xeon VM at 2.3 GHz, lightly loaded | `nano` | `small` |
|---|---|---|
| A token, one core busy | 0.76 µs | 6.6 µs |
| A token, for each core with all 32 busy | 1.0 to 1.3 µs | 9.1 µs |
| A byte of prompt | 1.2 ns | 4.1 ns |
| A whole reference request through the engine (4,620 bytes in, 211 tokens out), alone | 188 µs, 7 allocations | |

## The same bits everywhere

`math.Exp` gives other bits when the processor has fused multiply-add, so the model has its own. Go may also fuse `a + x*y`
unless the product is converted explicitly, so every product is. To see that the golden vectors would notice, we removed the conversions from the
matrix product. All eight vectors failed on arm64, and none under `GOAMD64=v3`, where the compiler happened not to fuse that loop.
We had expected v3 to be enough of a test. It is not, which is why `.ci/golden` runs an emulator too.

## What a replay takes on trust

Only the batch sizes, and that the operator may stop early. Token lengths, a natural ending and the final state are computed
again, so a false one shows as a different hash. The work is bounded by the request's `max_tokens`, whatever the metadata says.

The state hash covers a checksum of every logit as well as the hidden state. Without that, a gradient step on the output layer that
flips no token would leave no trace. With it, one small step left 92 texts in 100 unchanged and was caught in all 100.

Metadata must be fixed before the draw. To see whether that matters we wrote the attack, `refit`: serve weights rounded to 11 bits, then
search for batch sizes under which the declared weights give the same text. A plain depth-first search, allowed 200 tries a token, succeeded for
38 of 50 answers of 64 tokens and 30 of 100 answers of 200. Each of those would have been a match.

## Batching

Streams are packed onto as few workers as will keep up, so batches form even under light load and few threads wake. An unpaced stream
emits its first token at once and then a run every millisecond or so: 2 to 4 pieces for a reference answer, not 211.

Paced streams are split into cohorts that take turns 2 ms apart. Stepping all of them on one tick would be simpler, but would delay a first token by up to
a whole period and send every piece in one burst. At 20 tokens a second, 100,000 streams of 211 tokens finished in 10.6 s, against
10.55 s at the exact pace, on a little over one core.

## Wrong guesses

- We picked seeds under which the end-of-text token had about the right frequency overall. Its frequency depends so much on the prompt that some
  answers ran to 32,768 tokens, under several seeds. A length penalty on its logits replaced the search for a seed.
- The race detector made the matrix product so slow that the package's tests took 58 s, and every cluster test would have paid too. That one
  function, which touches only immutable weights and its caller's own state, is now exempt: 15 s.
