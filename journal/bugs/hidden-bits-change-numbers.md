# Clients got other embeddings and scores than the engine's

**Found by** a reading of [the traces of numbers](../traces-of-numbers.md).

**How it showed.** Under every profile that `engine profile` made, a vector's numbers differed from the engine's by up to 2^-23 of their size, and a score by 2^-15. Close scores could tie.

**Cause.** The feature `hidden_bits` cleared their lowest bits, so that a checker could learn those only by a replay.

**Fix.** [No opening has the numbers](../openings-without-text.md), so nothing needs hiding. New profiles lack the feature. Under a profile that has it, it applies only to the known answers and to what an earlier release committed. So nobody has to make a profile again.

**Test.** `TestNumbersKeepEveryBitEvenUnderAProfileThatHidSome`. `TestEveryAPIGivesTheEnginesOwnAnswer` used to clear those bits in what it expected, and now wants every bit of llama.cpp's vector.
With the bits cleared again, the first failed: 0.1 became 0.099998.
