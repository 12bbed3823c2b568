# Coverage held although no checker had run for most of two epochs

**Found by** a reading of the limits, and then an independent test of them.

**How it showed.** All checkers were down for 50 s, where 16 s are allowed, and a link was bypassed meanwhile. The standing was compliant.

**Cause.** Any two receipts in an epoch excused the whole of it. The open epoch was not looked at, and an amendment began the count again.

**Fix.** A report says for how long its process ran, and how long it waited for a receipt. What a checker's reports leave of an epoch counts as a wait, and is joined across seals and amendments.

**Cost.** A report is 15 bytes longer.

**Test.** `TestCheckersThatAreAwayWithinEpochsLeaveCoverageUnconfirmed`, in `standing`; `TestAReportHasTheLongestWaitForAReceiptOutsideGaps`, in `internal/checker`.
