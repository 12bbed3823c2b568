# The idle worker for GPUs

**Nothing here ran on a card.** Times on a card are arithmetic, from an H200's datasheet.

**The problem.** The [first worker](bands.md#the-worker-for-gpus) queued a whole unit at once, about 100 ms, so it could not go between an engine's steps. The plugin refused idle work on a GPU, and refused the default unit's size. Nobody knew which of nine kernels to use.

## Slices

| Option | For and against |
|---|---|
| A step of the unit at a time | 2.2 × 10¹² multiply-adds, or 3 ms, which is as long as an engine's own step |
| All the steps of some rows, and then the next rows | It needs a fifth of the memory. But a unit without bands hashes its sums step by step, so they would all be kept: up to 4 GB |
| **Each step in slices of rows** | Chosen. 4,096 rows of the default unit are 2.7 × 10¹¹ multiply-adds, or 0.4 ms. Their 1,024 tiles fill 97% of eight rounds of 132 multiprocessors |

After it queues a slice, the worker waits for the one before, and only then yields. So a step waits for one slice at most, and the host has a slice's time to queue the next.
Hashing a unit's 4 MB of sums at its end would rest the card for about 4 ms in 100. So each step's sums are hashed during the next step, an eighth after each slice.
That is the one place where the host could read what the card has not yet written, and the interpreter would never show it. A test therefore imitates a card that makes each copy as late as it may.

## Memory

We first allocated each unit's matrices anew, trusting vLLM to leave a tenth of the card free. **That was wrong for 0.36,** whose cache by default takes all that is free after warming up. Every unit would have failed.
The worker now keeps one buffer, which it takes when the model has loaded. Units share that buffer, so a unit that another has written over raises an error, and gives no result.

## Kernels

| Option | For and against |
|---|---|
| Choose a tiling on paper | With no card it is a guess, and wrong for the next card |
| Triton's own tuner | It compares no results, and would tune again inside the engine's loop for each new shape |
| A kernel in CUDA that keeps a product in flight | Probably the fastest, but no interpreter can show its bits |
| **Time them all at the start, and check the fastest** | Chosen. The known answers include the whole default unit, so a kernel that is wrong only at full size is passed over too |

Triton compiles a kernel again when a number is 1, or a multiple of 16, which would stall an engine. The rows and the counter are exempt from that. The test for Hopper goes through Triton's own launcher, and shows that other shapes need no new kernel.
With NumPy 2.4, the interpreter of Triton 3.6 cannot loop up to a variable, so there alone the width is a constant.
In both 3.6 and 3.9, every int8 kernel waits for each product before it starts the next. Tiles of 128 × 128 fit a multiprocessor twice, which may hide that. **Whether any reaches 90% of cuBLAS's product is unknown.**

## The measured budget

The rate is the highest that any format reached, and the budget goes by the worker's slowest window. The worker is timed through its own HTTP server, with two units in progress, as under a gateway.
Zeros would give a higher rate, since they draw less power. But no honest worker could come near that, so the command only prints it.

## The newest vLLM with no card

PyPI has no build of 0.36 for processors, and it demands a Triton that compiles for them. [An earlier try](gpu-recipe.md#the-plugins-portable-part) switched that check off, and could take no step. Triton's interpreter can take the compiler's place, with one line of a kernel changed.
On 0.32's compiled kernels, 0.36 then made a whole profile through the plugin, with `top_p`. It named the same weights as 0.32, and ran the worker for GPUs between its steps. `engine check` is too slow there: with 20 requests it had not ended when we stopped it, after 280 s.

Tiny random models ran on 0.32's own worker: one with experts, on two parallel workers, and one with images. That shows that the plugin loads and hashes them, and not that they replay in batches.

**Not built:** idle work with parallel workers. The engine's loop would have to drive each worker's slices, and nothing here could show how long a step then waits.
