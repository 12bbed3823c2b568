# A link that dropped most streamed probes every nine seconds kept its coverage

**Found by** an independent test of [the fix for longer rounds](held-probes-never-count.md).

**How it showed.** With two probes a second, a front held three streamed requests in four, and hung up on them every nine seconds. Coverage held.

**Cause.** Only a probe that had waited ten seconds counted. But failures come in bursts whenever they wait for longer than it takes to send the next probe.

**Fix.** A wait of one interval of `probe` is enough. [Such waits are added up](one-fault-breaks-slow-probes.md), and count beyond `gap_budget`.

**Cost.** None if `probe` is ten seconds or more. Otherwise more of an honest link's faults use that budget.

**Test.** `TestALinkThatAnswersFewStreamedProbesDoesNotHold`, in `test/coverage`.
