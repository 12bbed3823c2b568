# A bypass that one checker saw was called an outage if its answer was slow

**Found by** an independent test of gaps and bypasses.

**How it showed.** A server took six seconds over the one probe that reached it, and the tap was back by then. The standing was compliant.

**Cause.** Replicas wait two seconds for probes, and nothing reopened a gap once it was measured. No wait would be long enough.

**Fix.** The claim no longer rests on that finding alone. The checker counts the probe in its report of the epoch in which it was sent, however late the answer comes. The finding says that no probe had found a bypass by then.

**Cost.** The second form of the probe report.

**Test.** `TestABypassCannotHideInTheFormOfItsAnswers`, in `test/coverage`.
