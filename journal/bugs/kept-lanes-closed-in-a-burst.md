# A returning replica could put an honest link over its budget for restarts

**Found by** an independent reading of [the rule for kept lanes](../kept-lanes.md). It was shown on the rules alone.

**How it showed.** Six lanes ended in two epochs while a replica was away, within a budget of three. That replica then proposed a seal before it had fenced them. The next seal closed all six.

**Cause.** A lane counted as an old one only if every report in the last seal had fenced it.

**Fix.** As many reports as two majorities share now suffice.

**Test.** Restarts no longer count by when their lanes close, so `TestALaneCountsOnceWhenItEndsHoweverLongItIsKept` has replaced its own.
