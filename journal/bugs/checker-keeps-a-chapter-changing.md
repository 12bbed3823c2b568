# One checker could keep the replicas copying an old chapter

**Found by** asking what a liar can make dear, and timing one page.

**How it showed.** A checker may make 16 reports on any old epoch, and revise one at will. Each replica then wrote that chapter again every second, and the others fetched it before they answered anybody. They read and decoded the whole epoch for each report.
With 256 links and reports as large as are valid, one page of a chapter's ten took 0.89 s on a busy core. A copy from a majority has 3 s, so the audit would have stopped. That last step was not run.

**Fix.** A page costs one read for each epoch, which took 14 ms. A replica also waits 30 s after late reports have changed a chapter. Those are in its store meanwhile, so no answer lacks them.

**Test.** `TestACheckerCannotKeepAChapterChanging` and `TestAPageOfKnownReportsCostsOneReadForEachEpoch`, in `internal/replica`.
