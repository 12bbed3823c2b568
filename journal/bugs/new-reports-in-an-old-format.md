# A new form of probe report came with no new format of the folders

**Found by** a review of [the change that added the form](period-holds-while-a-probe-waits.md). It was not shown on the programs.

**How it showed.** By the code, a replica that went back to the build before would start on its folder, and then meet a saved report that it cannot parse.

**Cause.** The protocol's version was raised, and the folders' format was not.

**Fix.** Folders are marked as format 3, which earlier builds refuse with no file changed.

**Cost.** There is no way back to an earlier build, for vaults too.

**Test.** `TestBuildsThatCannotReadTheNewestReportsRefuseTheFolder`, in `internal/process`.
