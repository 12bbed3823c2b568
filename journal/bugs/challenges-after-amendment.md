# `tapseal challenges` panicked, or printed wrong rows, after `samples` was amended

**Found by** an independent test of the office.

**How it showed.** For a party that had not fetched the amendment, half of the rows were wrong, or the command panicked.

**Cause.** The bundle was verified with its own amendments, and then read with the caller's older accord.

**Fix.** Fetching a bundle that has more amendments first learns them from a majority of the replicas. That serves every caller.

**Cost.** One more call, once for each amendment.

**Test.** `TestWhoeverFetchesABundleLearnsItsAmendments`.
