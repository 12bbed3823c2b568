# A lane that had been sent again whole was reported as lost

**Found by** a reading of the rule for [failing disks](../failing-disk.md).

**How it showed.** A tap's disk hung, and the replicas' disks went back. The tap had kept running, and sent every record again. The replicas and the tap then restarted, before the replicas' next tick. Every answer was sealed, yet the epoch got `records-lost`.

**Cause.** Only a tap that kept running can show where such a lane ended. A replica kept that word in memory until its next tick, while the debt that it answers was on disk.

**Fix.** The word is a note in the replica's store. It has the size up to which the lane was sent, and answers only a debt within that. A plain "yes" would not do, since a disk that is put back later would still have it.

**Wrong guesses.** Three other histories did not show it: the replicas alone restart, at once or in turn, or a checker's bookmark comes back late. The tap is still running in those. A tap that restarts *before* it has sent the lane again gives the finding by rule, and still does.

**Test.** `TestARestartForgetsNoLaneThatARunningTapHasSentAgain` failed in eight runs of eight without it. `TestAnswersThatATapGaveWithoutItsDiskAreNeverLostInSilence` guards the other side.

## It came back

That test then failed in 26 of 200 runs. The note was written after the records, and not synced. The records made the replica ready, so the site could restart with them on its disks, and without the note.

**Fix.** The note is now the tap's word of where the lane ends. It is synced before any record is taken, and excuses the lane once the replica holds that much, whoever brings it. So a tap may also restart between its word and its records, if its disk has them.
It signs heartbeats meanwhile, which may never arrive. So a later word is noted only once the last has been reached, and both are kept.

**Not chosen.** Syncing the old note, and making readiness wait for it. That moves the moment at which a restart gives the finding, and does not remove it.

**Test.** `TestOnceARunningTapHasSaidWhereItsLaneEndsNoPowerCutGivesAFinding` failed in 16 runs of 16 without it.
