# Files' keys were in their names, and so in logs

**Found by** a review of the known limits, and an independent test of the vaults.

**How it showed.** Renaming a busy vault's files destroyed their shards. Any error logged a file's name, and with that line its spare was not noise.

**Cause.** The name was [the only place that had the key](../reused-files.md).

**Fix.** From level 2 the key is [in the file](../sifting.md#keys-in-the-files). Earlier files are read as before, until they expire. At either level, the store's errors and `fsck` show a `*` in place of a key.

**Test.** `TestFromLevel2NoNameHasAKeyAndRenamingDestroysNothing`, `TestASpareHasLostItsKey` and `TestAShortFaultStrandsNoSpareAndLogsNoKey`.
