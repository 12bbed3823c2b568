# `fsck` passed files that read as zeros

**Found by** an independent test of the operator's tools.

**How it showed.** It found no problem in a vault whose failed samples were all zeros, nor in a replica whose `raft` file was.
Looking for the same mistake showed two more. It passed a small file of shards that was zeroed together with its index. And a running vault never noticed a damaged sample, so the copies could be lost one by one.

**Cause.** It read neither samples nor Raft's file, and took a damaged index for none. A sample could be checked only with the retention key.

**Fix.** A sample's file ends with a checksum, and `fsck` checks all three. A vault reads its samples back, and replaces one that it cannot read from any vault that has it.
It adds the checksum to earlier files when it starts, and then leaves a marker. Until then `fsck` says that it has not checked them. At first the folder's format stood for that marker, and a test that killed a vault in between got a false alarm.

**Cost.** Four bytes for each sample, within data format 3, and up to 16 reads every five seconds.

**Test.** `TestFsckReportsFilesThatReadAsZeros`, in `test/deploy`, `TestADamagedCopyOfAFailedSampleIsReplaced`, in `test/cheats`, `TestFsckDoesNotCallASampleOfAnEarlierFormatDamaged` and `TestACaseOfAnEarlierFormatIsReadAndGetsItsChecksum`.
