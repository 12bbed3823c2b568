# After a rolling restart, clients stayed on one tap

**Found by** trying other projects' bug reports.

**How it showed.** Two taps at 70% of their `--max-rate` were restarted in turn. A minute later a third of the requests still got 429, all from one tap.

**Cause.** Only a drain, or two idle minutes, ever ended a connection.

**Fix.** [Each connection has a tenure](../health.md#tenures), which a 429 shortens.

**Test.** `TestABusyClientConnectsAgainEveryFewMinutesAndLosesNoRequest`. The shorter tenure after a 429 has since gone: see [one queue](../one-queue.md).
