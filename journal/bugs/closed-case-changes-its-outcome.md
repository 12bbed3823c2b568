# A closed case could change its outcome

**Found by** an independent test of an inspector's work.

**How it showed.** Two closures a third of a second apart were both confirmed, and "explained" won. A reply that crossed a closure was shown as the one accepted.

**Cause.** Checking and saving were separate steps, and readers ignored which reply a closure names.

**Fix.** A closure is final once it is [filed](../filings.md). Pages, files and commands show a rival as void, and a later reply as not judged.

**Cost.** A second write and a read for each closure. A case that an earlier release closed both ways is now unexplained.

**Test.** `TestAConfirmedClosureStaysWhateverAnotherOfficeSavesAfterwards` and `TestClosuresThatDisagreeAndWereNeverConfirmedExplainNothing`.
