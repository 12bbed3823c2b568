# An outside witness could block an accord's first seal

**Found by** repeating an earlier check, whose witness claims 100,000 epochs.

**How it showed.** The new cluster never became ready.

**Cause.** The first start is a cold start too, so it [waited for the witnesses](second-root-beside-cut-off-checkers.md).

**Fix.** No witness holds up a start at which the replicas know of no lane and no seal. Later it still does, and the message gives the remedy. A witness's answer is a bare number, so a lie cannot be told from a restore that only it remembers.

A reading also feared that a node which is gone for good could never be retired during such a wait. It can, since amendments need no seal.

**Cost.** If every node is emptied and `genesis` is run again, a witness no longer stops the second history. Its conflict shows in the console and in reports.

**Test.** `TestNoWitnessHoldsUpAnAccordsFirstStart`, and `TestAnAmendmentEndsTheWaitForNodesThatAreGoneForGood`.
