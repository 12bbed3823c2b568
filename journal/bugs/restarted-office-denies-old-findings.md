# A restarted office said that an old finding did not exist

**Found by** an independent test of an earlier fix.

**How it showed.** It answered 404 until it had read back as far as that epoch.

**Cause.** Its first complete reading has only the newest epochs.

**Fix.** It answers 503 for a finding that it lacks, until it has read every epoch. A list says which epochs are unread, as before.

**Cost.** None.

**Test.** `TestAFindingOfAnEpochThatIsNotReadYetIsNotDenied`.
