# `keys retention add` from an old copy of the key folder destroyed the key in use

**Found by** an independent test of upgrades and restores.

**How it showed.** The folder was a backup from before the last rotation. `add` passed, its files were copied to the hosts, and every restarted vault said `ready`. All 60 reveals were missed.

**Cause.** `add` made no check, and the files were compared only with each other.

**Fix.** One check for all three steps (`retention.CheckRotation`): the keys that a step leaves must include the one that each gateway encrypts with, and must decrypt the stored data of every connection, and the samples that the vaults keep.

**Cost.** `add` and `use` now read the vaults' inventories, and refuse while so many vaults are down that some data cannot be tried.

**Test.** `TestNoStepPassesFromKeyFilesThatLackAKeyInUse`, in `test/retention`.
