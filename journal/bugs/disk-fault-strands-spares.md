# A short fault of the disk stranded all spare files

**Found by** an independent test of the vaults.

**How it showed.** Renames and removals failed for 3 s. The vault's `.spare` files then stayed until a restart, and its metric did not count them.

**Cause.** A spare that could be neither renamed nor removed was dropped from the account. So was a new file that could be neither opened nor removed.

**Fix.** Both stay in the account as unfit, and pruning tries to remove them until it succeeds.

**Test.** `TestAShortFaultStrandsNoSpareAndLogsNoKey`.
