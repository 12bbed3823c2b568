# Two wrong clocks lost what three restored replicas served

**Found by** a review of the limit that [dated lanes](../dated-lanes.md) had left. No release had it.

**How it showed.** Three replicas served without the fourth, which then returned and sealed that lane. Every other node was restored to before that, and the three served without the fourth again. If two of their clocks were ahead in the first wait, or behind in the second, all 14 answers of the second were in no epoch. That gave `records-lost`, and accused nobody.

**Cause.** The lane's number was the second highest of the replicas' clocks. So it was below a number that a forgotten seal had.

**Fix.** The tap [waits until the earliest clock has reached the latest](../dated-lanes.md#wrong-clocks), and counts its own. One right clock of the four is enough. The cost is that one wrong clock now keeps a link down during such a wait, for as long as it is wrong by.

**Test.** The first four cases of "Wrong clocks lose no answer while one is right" (a test that has since gone) failed without the fix, and so did "A claim from before the wait is refused" (a test that has since gone). The fifth failed on the first version of the fix.
