# Two runs that saved to one file dropped each other's proofs

**Found by** an independent attack on the fixes to `receipt verify --save`.

**How it showed.** In 4 of 20 tries, two overlapping runs both succeeded, and the file had only one's proofs.

**Cause.** Each read the file, and then replaced it, with no lock.

**Fix.** A run locks the folder from the reading to the rename.

**Cost.** Runs that save in one folder take turns. A file system that cannot lock a folder is not protected.

**Test.** `TestRunsThatSaveToOneFileTogetherKeepEachOthersProofs`, in `internal/cli`.
