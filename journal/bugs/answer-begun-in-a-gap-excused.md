# An answer that began after its tap had stopped was excused if it broke off at once

**Its fix was replaced, in whole or in part, by [signed connections](../probes.md).**

**Found by** a reading of the fixes to probes.

**How it showed.** A server held some probes, and the tap was killed. Three seconds later the server began each answer, and broke it off. Coverage held.

**Cause.** Such an answer is odd if no tap ran when it began. But a checker knows that only 1.5 s later, and it asked at once.

**Fix.** It waits for so long, and asks the replicas again.

**Cost.** None.

**Test.** `TestAnAnswerThatBeginsAfterItsTapHasStoppedIsNotExcused`, in `test/coverage`.
