# The page of a missed reveal also listed challenges that accuse nobody

**Found by** a reading of the code, during an independent test of an inspector's work.

**How it showed.** It was seen only by reading. The page listed the epoch's `not-replayable` challenges too, and the other way round.

**Cause.** It chose them by their outcome, which both share.

**Fix.** It chooses by the cause, as cases do.

**Cost.** None.

**Test.** `TestAMissedRevealsPageListsNoChallengeThatOnlyCouldNotBeReplayed`.
