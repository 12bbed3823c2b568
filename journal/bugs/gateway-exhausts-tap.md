# A gateway can run its tap out of memory (open)

**Found by** a reading of the journal and the code.

**How it showed.** In a test, the server held 8 MiB of open streams' text under a limit of 1 MiB. A gateway can make each of 32,768 streams 8 MiB long. The tap's death is then an outage of that link, whose time counts against coverage. Nothing is lost, and no verdict changes.

**Cause.** Only requests count against the tap's limit on memory. Answers are held in four places: a stream of the Responses API, which repeats its text at its end; a release schedule's queue; a response that its client has not read; and frames that wait for the replicas.

**Fix.** Not made. One limit must cover all four, and must say whose fault a cut answer is. If it is the operator's, clients who ask for long answers can use up its budget. If it is the tap's, the operator can cut answers for nothing.

**Cost.** None yet.

**Test.** `TestTheTextOfOpenStreamsCountsAgainstTheServersMemory`, which is expected to fail.
