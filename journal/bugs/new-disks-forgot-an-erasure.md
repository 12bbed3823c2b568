# New disks forgot an erasure, so a backup brought the text back

**Found by** an independent test of the operator's tools.

**How it showed.** After new disks in turn and one restore, `explain` printed erased text again.

**Cause.** Repair copied failed samples, but not the marks that replace erased ones.

**Fix.** A mark is copied to its keepers like the sample.

**Cost.** None.

**Test.** `TestAnErasureOutlastsNewDisksAndABackup`.
