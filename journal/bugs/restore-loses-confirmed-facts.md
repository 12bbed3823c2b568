# A restore lost an order, a note or an exhibit that had just been confirmed

**Found by** a review of what the documents called limits.

**How it showed.** The replicas were restored within the open epoch. A fact from their last moment was gone, and so was an order or a note if only a checker had a current disk.

**Cause.** [Spares](../restored-facts.md) were copied after the confirmation, and synced later still. Orders, notes and cases went only to offices.

**Fix.** A confirmation [waits until the copies are synced](../bookmarks.md#confirmations), and so does a reader who is shown an exhibit. Checkers keep every kind.

The first fix left out withdrawals of keys. An independent test withdrew a tap's key while every office and checker was down, restored the replicas by 2 s, and the key served again.

**Test.** `TestNoRestoreLosesAConfirmedOrderOrNote`, `TestAWithdrawalIsNotConfirmedWithoutAnyCopy` and `TestNoRestoreLosesAnExhibitThatAReaderWasShown` failed without it.
