# Seals showed prompts' sizes

**Found by** an independent test of the guards.

**How it showed.** On a quiet link the office read answered prompts to within 1,448 bytes, and refused ones to within 56.

**Cause.** Two counters added sizes that were padded only to 256 bytes.

**Fix.** They add 16 KiB, or the power of two above. That would have spent `unanswered_budget` 64 times too fast, so the operator's count grows only when it falls behind the true sum.

**Cost.** That count can be one prompt's class too high.

**Test.** `TestCountersShowOnlyAPromptsClassAndStillKeepTheBudget`, in `core/tap`.
