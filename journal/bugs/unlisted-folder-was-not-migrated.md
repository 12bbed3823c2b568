# A folder that could not be listed was not migrated, and a folder that was set aside was not synced

**Found by** a review of the design.

**How it showed.** It was only read in the code.

**Cause.** `Migrate` dropped the listing's error. `loss resume` reached its commit point, perhaps on another disk, before its rename was durable.

**Fix.** The node refuses to start, and the parent folder is synced first.

**Cost.** None.

**Test.** `TestAFolderThatCannotBeListedIsNotTakenForConverted`. No test cuts the power under `loss resume`.
