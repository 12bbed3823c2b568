# The demo gave an outage as the reason for `CAUGHT`

**Found by.** A run of the demo on busy cores.

**How it showed.** The third act caught training, and then printed a standing whose reason was that the inspection had been down.

**Cause.** Two were found by reading, and the run's log does not tell which it was. The reason for a standing began with coverage, even when compute gave the grade. And the demo looked for a shortfall in epochs that might lack their timesheets, and so their excuses.

**Fix.** The reason begins with what gave the grade. The demo takes its finding and its standing from one reading. See [one judgement](../one-judgement.md).

**Test.** The case "an outage" of `TestMissingEvidenceDoesNotHideThatComputeIsOverBudget`, in `standing`. No test has an outage in the demo itself.
