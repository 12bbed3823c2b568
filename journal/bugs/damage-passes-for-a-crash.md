# Damage to a replica's files passed for a crash

**Found by** an independent test of the known limits, and one of the replicas.

**How it showed.** One blank sector in `facts`, or a journal that was cut short, on every replica. Confirmed answers became `missing`, an epoch got a second root, and matches turned into missed reveals. `tapseal fsck` passed each folder, and also one whose bundles were all deleted.

**Cause.** A log alone cannot tell a torn last write from a lost end. Any bad record was taken for the former, even the first, and even with sound ones after it. A short journal was padded.

**Fix.** After each sync, both logs note their length in a second file (`disk.Mark`). A log that falls short of it is damaged, and so is one with a bad first record, a sound record after a bad one, or less than its preallocated size. The disk then counts as lost, and the file is kept as `NAME.damaged`. `fsck` also reports a folder that has not caught up since a loss, or lacks a bundle that it once had.
The mark is not synced, so after a loss of power it may be some seconds behind. Damage to only those last writes then looks like [an old copy](replicas-on-old-copies.md).

**Cost.** One small write, with no sync, after each sync of the journal or the facts. One more sync of the folder when the facts are rewritten. Data format 2.

**Test.** `TestWhatNoCrashCouldLeaveIsDamageAndIsKept` in `internal/replica/saved`, and `TestDamageToEveryJournalIsALossAndNotACrash` in `test/replicas`.
