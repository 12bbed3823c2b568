# Metrics missed a counter's first event, and every wait of over four seconds

**How it showed.** A labelled counter first appeared at 1, so Prometheus's `increase()` missed the first mismatch or bypass.
Histograms ended at 4.096 s, though an agent's first token can take longer. `process_start_time_seconds` was missing.

**Cause.** Our small replacement for Prometheus's library made each series at its first use, and its buckets were chosen for commits.

**Fix.** Each labelled counter names its values, which are listed at 0 from the start. Histograms reach 262 s, and the start time is there.

**Cost.** Six more series for each histogram, and 28 in a tap. A gateway's `gen_ai` series still appear at their first use,
since their labels include the model, the server and the kind of request.

**Test.** `TestLabelledCountersAreListedBeforeTheirFirstEvent`, `TestErrorCodesHasExactlyTheCodesInTheTapsSource`,
`TestAStageCountsInEveryBucketThatHoldsIt` and `TestTheProcessSaysWhenItStarted`.
