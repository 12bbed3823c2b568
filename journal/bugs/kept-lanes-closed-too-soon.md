# A lane was closed before its tap could send its records again

**Found by** reading the limits of the lanes that wait for an absent replica.

**How it showed.** With two replicas restored together with their memory, and a third away, only the tap has some records. Its lane was closed all the same after a burst of restarts, after a day, or once 128 lanes had ended.

**Cause.** A restart used to count when its lane closed, so waiting would have hidden a burst. It now counts when the next lane opens. The limit of a day was from before taps kept records.

**Fix.** The budget no longer closes lanes. Without every replica's report, a lane waits until its tap is back or retired, and has had an epoch to send. A kept lane takes all that its tap signed, since after a crash the tap does not know of its last commits.

**Cost.** While both a replica and a tap stay away, that lane stays open for good.

**What is left.** A seal closes all lanes once 256 have ended. A `restart_budget` of 0 closes a dead tap's lane at once, for its finding. If every holder of a record is restored with its memory while the tap is down, the next seal closes the lane without it.

**Test.** `TestWithoutAReplicaALaneWaitsForItsTapWhateverTheRestarts`. It replaces two tests of the pace of closing; `TestALaneCountsOnceWhenItEndsHoweverLongItIsKept` checks the counting.
