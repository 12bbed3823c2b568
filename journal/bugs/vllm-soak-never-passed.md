# No soak on vLLM had passed, and the full one still has not

**Found by** reading the journal. Nothing had run on vLLM since its dialect changed.

**How it showed.** These are three runs of `go test ./test/engines/soak -run Failing -seed 4 -vllm`, with the test model, on four cores of a busy machine.

| `-answers` | Engines | How it ended |
|---|---|---|
| 3000 | 5 | **Failed**, and was stopped after eight minutes. That run wants eight cores. The audit fell behind, and taps gave 762 requests 503 because they could not relay it. Its verdicts were not read |
| 999 | 2 | **Failed** on one 503 for a model that was not attested, and was stopped after 5,607 matches and no mismatch |
| 300, after the fix below | 2 | Passed: 326 distinct answers and 9,861 challenges, through 22 faults, in 14 minutes |

**Cause.** The test excuses that 503 once two replayers' logs show ten seconds of abstaining. A replayer logged that only after its slots had closed, about 25 ms later than its checker began to count.

**Fix.** A replayer logs first, and is unready from then. The test is as it was. The first failure looks like [an overloaded audit](overloaded-audit-stops-service.md), and that run has yet to be made on eight cores. So has the one with SmolLM2.

**Cost.** None.

**Test.** `TestFailingEnginesGetNobodyAccused`, which meets that moment only by chance.
