# A running register never filled its emptied folder again

**Found by** an independent test of many sites.

**How it showed.** After the folder was emptied, only new records were written. The next restart lost a violation that had been in memory all along.

**Cause.** The keeper went by what it had once written.

**Fix.** At each reading, even of a silent site, it checks that the file is the same and no shorter, and otherwise writes everything again. The accord and the roster are checked too.

**Cost.** A few calls of `stat` for each site and second.

**Test.** `TestARunningRegisterFillsItsEmptiedFolderAgain`.
