# An error page stayed after its fault was over

**Found by** an independent test of the console in a browser.

**How it showed.** An epoch's page was still an error 25 s after the replicas were back.

**Cause.** Error pages did not refresh.

**Fix.** They do, unless asking again cannot help.

**Cost.** None.

**Test.** `TestOpenPagesFollowTheLossAndReturnOfTheMajority`.
