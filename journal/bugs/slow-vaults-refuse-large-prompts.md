# Vaults with slow syncs refused large prompts

**Found by** an independent test of overload, before the queue for large prompts was released.

**How it showed.** Three vaults had room to spare, but took 300 ms over each sync. Of 40 prompts of 80 KB a second, 12% got 429, and 1% did at 200 ms. The last release served all.

**Cause.** A large prompt waits for several syncs. Its queue took any wait of over 500 ms for overload, once sixteen were waiting.

**Fix.** 8 MiB may always wait, by the same reasoning as [for frames](../busy-vaults.md#wrong-guesses). Slow syncs can still cost a 429 at a gateway that has more than that on its way. At 300 ms, 11% of 60 prompts of 300 KB a second got one, and 16% of 400 prompts of 30 KB, by the rule for frames. The last release refused none of those.

**Test.** `TestSlowSyncsAloneRefuseNobody`.
