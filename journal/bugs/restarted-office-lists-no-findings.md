# A restarted office said that there were no findings

**Found by** an independent test of the office.

**How it showed.** With violations on record, the list was empty and unmarked, for as long as a majority of the replicas was away.

**Cause.** Before its first reading, the console served its empty snapshot as a fact.

**Fix.** Until it has read the ledger whole once, it answers 503 wherever it would say that a finding or an epoch does not exist, and marks every other answer of the API with `Tapseal-Incomplete`.

**Cost.** A new header.

**Test.** `TestAnOfficeThatHasReadNothingDoesNotSayThatThereIsNothing`.
