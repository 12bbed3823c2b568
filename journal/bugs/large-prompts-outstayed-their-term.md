# Large prompts stayed for twice a new hold, or for 59 epochs on a quiet site

**Found by** an independent test of the operator's storage.

**How it showed.** They were on all nine vaults long after the stated six epochs.

**Cause.** Packs were dated by the oldest epoch that could be opened, which stands still while a hold grows. A small file was never finished.

**Fix.** Packs are dated by the oldest unsettled epoch, and each such epoch begins new files.

**Cost.** Two more files an epoch on a quiet vault.

**Test.** `TestEachSettledEpochGetsNewFilesAndANewBirth`.
