# Under Helm, a rack could not be drained

**Found by** running the chart on a real cluster.

**How it showed.** `kubectl drain` evicted one vault of a rack, and waited for ever for the other two.

**Cause.** The disruption budget let one vault go until it was ready again. Its disk is in the zone that is being drained, so it never was.

**Fix.** [With racks the budget is three, and a larger rack is named](../kubernetes.md#draining-a-rack).

**Test.** `TestTheChartServesThroughRestartsAndDrains` on a real cluster, and `TestTheChartLetsSeveralVaultsGoOnlyIfTheyAreInRacks`.
