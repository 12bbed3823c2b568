# The operator could see when one checker was away

**Found by** an independent test of privacy and keys.

**How it showed.** With a gateway's key, `status` showed five more revealed epochs than frozen ones while a checker was away. The request log showed whose key had fallen silent. The operator sorted six keys of six rightly.

**Cause.** An epoch freezes at once if all three checkers have voted, and otherwise after `grace`. Taps passed that epoch inward, and also one bit for each connected checker's level.

**Fix.** Taps give the last epoch that has all its verdicts. Replicas always call the checkers ready, and the office asks them itself before it raises a level. [The options](../what-flows-inward.md).

**Test.** `TestRunsThatDifferOnlyInTheirProbesLookTheSameToTheOperator` and `TestTheThreatModelListsAllThatFlowsInward`.
