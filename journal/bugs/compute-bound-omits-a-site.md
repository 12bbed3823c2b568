# The bound for "all the sites" left one out

**Found by** an independent test of several sites.

**How it showed.** A site with no accounted epoch had 60% of the capacity, and the fleet had 1% unexplained.

**Cause.** The sum skipped the site, and still counted as whole.

**Fix.** With any site skipped, the shares are 1, and the hours are said to be those of the other sites.

**Cost.** None.

**Test.** `TestASiteWithNoAccountLeavesTheFleetsComputeUnbounded`, in `standing`.
