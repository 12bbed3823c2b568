# A disk that was filled to the last block freed no openings

**Found by** an independent test of the fixes to the replicas.

**How it showed.** Another program took the rest of each replica's disk. Openings whose verdicts had long been synced stayed, and nothing was served until somebody made room.

**Cause.** [The fix for unsynced votes](sweep-on-unsynced-votes.md) had the sweep sync every fact first, and some newer one is always waiting.

**Fix.** If that sync fails, the sweep goes by the facts as they were last synced.

**Cost.** A replica keeps one earlier view of its facts. One that starts on a disk too full to sync still frees nothing.

**Test.** `TestASweepGoesByTheSyncedVotesOnADiskThatCanSyncNoMore`, in `internal/replica`.
