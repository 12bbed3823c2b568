# A cheat deleted an opening that every replica had lost

**Found by** an independent test of the documented limits.

**How it showed.** Two checkers were away, and every replica lost an epoch's openings. The operator deleted its vaults' copies, so its false answers ended as `not-replayable`.

**Cause.** The only spare copies were the operator's.

**Fix.** A checker keeps each opening that it has not found to match, still encrypted, until the epoch is archived, and gives it back to replicas that have lost it. Counting a lost opening as a miss would instead have convicted honest operators for the replicas' faults.

**Cost.** One synced file at each checker for each such opening. Openings that match cost nothing.

**What is left.** If no checker had fetched the opening, only the operator ever had a copy, and the sample stays unconfirmed.

**Test.** `TestACheckerRestoresALostOpeningThatACheatHasDeleted`.
