# Two lost disks were called a second genesis

**Found by** an independent test of recovery, on real processes.

**How it showed.** One replica had first been started late. Long afterwards two others came back empty from a power cut, and stopped for good.

**Cause.** The late one had never had a cold start, so at its first it joined a founding, and no longer counted as having the history. The empty ones then drew new origins.

**Fix.** A whole disk that has made bookmarks never joins a founding.

**Test.** `TestAReplicaThatHasCaughtUpBeforeJoinsNoFounding`.
