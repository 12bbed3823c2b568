# Nothing refused an old llama-server with a sliding window

**Found by** the tests of [the fix to our build](sliding-window-mismatches.md), run against the earlier build.

**How it showed.** `engine profile` and every node accepted it, and ordinary conversations were mismatches.

**Cause.** Its bits differ only beyond the window, and known answers are short.

| Option | Result |
|---|---|
| Refuse every other build | Not built. Most models have no window, and their earlier samples need a verdict |
| A known answer longer than any window | Not built. That is 9,000 tokens at each check, and passes if the profile came from such a server |
| Compare a few conversations with and without the cache | Tried earlier, and found nothing |
| **Repeat a short prompt, and see how much is computed again** | Chosen. A server that keeps every token computes one. Any other goes back to a checkpoint |

**Fix.** A llama-server of another build must show that within 16 tries. With `--swa-full` it does, but still saves a state in another order. So such builds also get no cache.

**Cost.** They read every prompt in full, as does our build behind a proxy that drops `Tapseal-Run`. One with recurrent layers is refused too.

**Test.** `TestALlamaServerThatDropsTokensOutsideItsWindowIsNotUsed` and `TestAnotherBuildOfLlamaServerGetsNoCache`.

The check at first [refused a sound server behind a proxy](window-check-misled-by-a-proxy.md).
