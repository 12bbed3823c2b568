# Two fuzzers failed on a busy machine, with nothing wrong

**Found by** the long tier of the checks.

**How it showed.** `FuzzTimeOfAPrompt` said that its process hung, and `FuzzRebuild` ended with `context deadline exceeded`.

**Cause.** The first one's saved input costs a steady 140 ns a byte, and two seconds in all. Go's fuzzer ends any input after ten seconds by the clock, which a starved process passes. The second is [a race in Go's fuzzer](https://go.dev/issue/75804), between the deadline of `-fuzztime` and the check that should hide it.

**Fix.** A slow check goes on during the following inputs, and has its ten seconds in processor time. Its sizes and limits are as they were. `.ci/fuzz` ends a fuzzer with an interrupt after the same 30 seconds.

**Cost.** None.

**Test.** `TestACheckThatOutlastsItsInputStillGivesItsResult`. Nothing tests the race in Go.
