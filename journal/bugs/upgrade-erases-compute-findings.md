# An upgrade erased findings of unexplained compute

**Found by** an independent test of upgrades.

**How it showed.** Four findings that an inspector had acknowledged were gone after the upgrade from data format 3.

**Cause.** Readers derive these findings afresh, and applied two new excuses to old epochs.

**Fix.** Each epoch is judged by [the rules that it was sealed under](../rule-sets.md).

**Cost.** A bit in each seal. Readers verify their cached epochs once more. An epoch that format 3 had closed but not archived counts as one of format 4.

**Test.** `TestAnOldEpochKeepsTheFindingThatAStallWouldNowExcuse` and `TestOpenRequestsExcuseOnlyWhatTheEpochsTermsAndRulesAllow`, in `standing`.
