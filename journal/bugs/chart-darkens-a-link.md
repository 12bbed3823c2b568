# Under Helm, a tap that was not ready had a dark link

**Found by** running the chart on a real cluster.

**How it showed.** A draining tap's link refused connections for the whole drain, though the tap was serving. A tap with no gateway gave no 503, but a refused connection, which probes cannot tell from a link that is broken.

**Cause.** The tap's public Service went by readiness. It has only that one pod, so it had nobody else to send clients to.

**Fix.** Every Service leads to its pod, ready or not. A balancer steers by `/health`.
The Service of a node's name also has all its ports now, since a line in `hosts` gives one address. And a key that the Secret lacks is named as such, and not as "is a directory".

**Test.** `TestTheChartServesThroughRestartsAndDrains`. `TestTheChartAllowsOnlySafeDisruptions` demanded the old setting, and now demands the new one of every Service.
