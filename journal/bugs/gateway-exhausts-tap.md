# A gateway could run its tap out of memory

**Found by** a reading of the journal and the code.

**How it showed.** In a test, the server held 8 MiB of open streams' text under a limit of 1 MiB. A gateway can make each of 32,768 streams 8 MiB long. The tap's death is then an outage of that link, whose time counts against coverage. Nothing is lost, and no verdict changes.

**Cause.** Only requests counted against the tap's limit on memory. Answers are held in four places: a stream of the Responses API, which repeats its text at its end; a release schedule's queue; a response that its client has not read; and frames that wait for the replicas.

**Fix.** The first three share a limit of 512 MiB, beyond the first 32 KiB of each answer. A piece that might not fit, however it is encoded, ends its answer with a receipt and an error. Short answers go on, so made-up probes do. Slow readers are cut once half of the limit is used. Frames that wait for the replicas may hold 64 MiB for each connection, and then the gateway has to wait.

Such a cut is counted as the tap's. That gives the operator nothing new: it can already end any answer by blaming the input, and what was released is drawn all the same.

**Cost.** While the limit is reached, long answers are cut, whoever filled it. The gauge `http_long_answer_bytes` shows that. Buffers can take a few times the limit. A token of a Responses stream is now encoded when it is released, and not by the writers.

**Test.** `TestTheTextOfOpenStreamsCountsAgainstTheServersMemory` and the others of `core/api/memory_test.go`; `TestAScheduleBuffersNoMoreThanTheServerHasMemoryFor`, in `core/tap`; `TestAGatewayCannotPileUpLargeFramesThatWaitForTheReplicas`, in `test/link`.
