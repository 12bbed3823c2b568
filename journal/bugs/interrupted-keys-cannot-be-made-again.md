# Making keys could not be run again, and `fsck` skipped a checker's openings

**Found by** reading each command that writes a file, and each file that format 5 added.

**How it showed.** After a full disk, `keys new` failed with "file exists". So did a second run that had names left to do, and `keys opening` with only its first file written. `fsck` passed a damaged spare opening and, as an independent test found, damaged parity and an office's log of zeros.

**Cause.** New files were written under their final names, and any file that existed ended the command.

**Fix.** They are written as drafts. While a `.pub` is missing, `keys new` keeps the keys that exist, says so, and makes the rest. `fsck` checks all three.

`loss resume` had [the same fault](loss-resume-could-not-be-repeated.md).

**Cost.** None.

**Test.** `TestMakingKeysCanBeRunAgainWhereverItWasCutShort`, `TestFsckJudgesTheFoldersOfOtherRoles`, `TestZerosAndDamagedParityAreReported`.
