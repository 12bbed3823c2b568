# A node that started with a clock past 2157 stayed out of service after it was put right

**Found by** an independent check of recorded histories.

**How it showed.** Taps started in the year 2300, and were corrected five seconds later. Every request then got 503 until they were restarted. A replica called a seal overdue for good.

**Cause.** After 2157, Go keeps no monotonic reading in a time. Elapsed times then came from the wall clock, and went negative by centuries.

**Fix.** A node looks at its clock each second. When that comes back from beyond 2157, the node replaces its process with a new one.

**Cost.** That counts as a crash of the node. A clock that is so far ahead for under a second may go unseen.

**Test.** `TestANodeStartsAgainOnlyWhenAClockThatWasCenturiesAheadIsPutRight`, in `core/daemon`, has the rule. `TestANodeThatStartsAgainKeepsItsProcessAndGetsItsFolderBack` has the restart. The two together were tried on real processes, with a false clock, and have no test.
