# One fatal request kept other false answers from their mismatch

**Found by** an independent test of the engines.

**How it showed.** An operator answered one request falsely, and sent itself another that kills llama-server. After 33 restarts of the checkers' engines, neither had a verdict.

**Cause.** Replays that failed together had the same waits, and two were retried at once, so the fatal one always killed the engine under the other.

**Fix.** Replays that have failed twice run one at a time, those with the fewest failures first, after waits that vary at random. New replays still run beside them, so that a request that hangs delays nobody, and each of those can be hit only twice before it joins that queue. The guard has since learned that request, so a copy of the check has a proxy put it in place of a harmless one. First retries now use up to half of the slots, so that an engine's restart does not slow a whole epoch.

**Cost.** The wait after a failure on an engine now grows to an hour, not a minute, so that a fatal request cannot keep a slow-starting engine down.

**Test.** `TestARequestThatKillsEnginesKeepsNoOtherFromItsMismatch`.
