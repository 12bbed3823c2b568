# A slow history disk held up every change of a replica's store

**Found by** a review of the design.

**How it showed.** While a late probe report was compared with its chapter, no other fact could be saved.

**Cause.** Rules run under the store's lock, and those for late reports and votes read chapters.

**Fix.** What they need is read before the lock is taken. Only a chapter that is rewritten in that moment is still read under it.

**Cost.** None.

**Test.** `TestALateReportOnASlowHistoryHoldsUpNoOtherChange`.
