# Restoring every replica and tap by two seconds lost records, and still passed

**Found by** an independent test of restores. It was first listed as a limit.

**How it showed.** The answers of those seconds were in no epoch. Unless a probe's receipt was among them, or a client complained, there was no finding, and coverage held.

**Cause.** Only a tap said how far its lane had come, and its disk had gone back too. The offices and checkers knew nothing finer than the last seal.

**Fix.** They keep each replica's [bookmark](../bookmarks.md), which has the sizes of its lanes. Records that it names, and that nobody brings back, give `records-lost` before the epoch is sealed. The records themselves are gone, which no design mends.

If the tap is away at the seal, it may yet bring them, so the finding comes later. Our first version then let the epoch that had lost them pass, once the tap's gap was explained. The finding now names that epoch, and the standing counts it there.

An independent test then hid the loss again, by repeating the restore before the tap had started, or by replacing the disks in turn. Only the replicas' disks had noted what was owed, and their new bookmarks had replaced those that showed it. Each bookmark now repeats it. It also found that the standing ignored the finding once the tap was retired, as it does those of a silent tap.

**Test.** `TestRetiringARestoredTapHidesNoLostRecords`, `TestRecordsStayOwedThoughTheReplicasDisksChangeAgain`, `TestRestoringEveryReplicaAndTapByTwoSecondsGivesAFinding` and `TestAnEpochThatHasLostRecordsNeverPassesThoughItsTapReturnsLater` each failed without their fix. `TestAPowerCutNeverLooksLikeARestore` guards the other side.
