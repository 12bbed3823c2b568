# An amendment that the ledger never took could crash a replica at every start

**Found by** the explorer, which now and then panicked in a run with a liar.

**How it showed.** A replica was given a signed amendment with fewer samples, from an epoch that it already held as sealed. It then counted that epoch's challenges by the false terms, and panicked at the first reveal beyond them. If it saved the draw meanwhile, the count stayed on its disk. In the explorer that replica was the liar itself. An honest one can get such an amendment from a liar among three or five, or in a wrong accord file.

**Cause.** A seal is checked against the accord when it is saved, and its samples were counted later, by whatever accord the replica had then.

**Fix.** They are counted by the latest accord that the seal bears out. A second check found that such a replica then said that it was ready, though it could endorse nothing. It is now unready, and says why.

**Cost.** None.

**Test.** `TestAnAmendmentThatTheLedgerNeverTookChangesNoSealedEpochsChallenges`, in `internal/replica/rules`, and `TestAReplicaWithAnAmendmentThatWasNeverTakenIsNotWell`, in `test/restarts`.
