# A restore reversed the verdicts of an unsettled epoch

**Found by** an independent test of the core.

**How it showed.** A cheat withheld some openings, so its epoch stayed unsettled after its first mismatches. The replicas were restored to just after the seal, and the cheat's vaults stayed off. All 18 mismatches became pending, and the violation was gone.

**Cause.** Reminders cover only settled epochs, and [nobody kept copies](../restored-facts.md) of draws, reveals or votes, since those can be made again. But only the accused can reveal again.

**Fix.** Once an unsettled epoch has a verdict other than a match, offices and checkers keep its draw, its batches of reveals and its votes until it is settled. A replica takes them back only before it endorses any reveal after a cold start, and takes no batch that repeats a challenge. At first the office and one checker could end that wait, and an independent test showed that both may have missed the audit. Reveals now wait for two checkers, one of which has voted for any verdict.

Copying every epoch's votes would send each to sixteen more places. So it begins only when no opening has come for a second, or 10 s after the draw. Putting the count of slots in the reminder would have stopped the replicas, and lost the proof all the same.

**Cost.** After a cold start with two checkers away, reveals wait too, which stops the links once they are overdue. Up to 7 MiB for each replica at each office and checker. Past 4 MiB, votes for a match are left out. Those, and an honest epoch's, are cast again after a restore. A failure from the first 10 s of a draw whose openings still come quickly has no copy yet.

**Test.** `TestARestoreReversesNoVerdictOfAnUnsettledEpoch`, `TestRestoredReplicasAwaitTheCopiesOfACheckerThatVoted` and `TestNoRevealIsMissedWhileTheReplicasAwaitCheckersCopies`, in `test/replicas`.
