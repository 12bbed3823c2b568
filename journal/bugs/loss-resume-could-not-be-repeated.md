# `loss resume` could not always be run again, and a failed `--out` spoilt the earlier file

**Found by** reading each command that writes a file.

**How it showed.** After a late failure, `loss resume` refused, and left each genesis to be written by hand. A crash between two steps left a data folder's link dangling. On a full disk, a proposal, case, bundle or report emptied the file that it was to replace.

**Cause.** The geneses came after the commit point, where one that was never written looks like one that is lost. Those outputs were written in place.

**Fix.** The commit point is the last step, a rename. Before it, a second run sets aside what the first left, and starts afresh. After it, a second run succeeds and changes nothing. Outputs are written as drafts, unless they are links or pipes.

**Cost.** An interrupted run leaves small folders, such as `replica-0.ID.2`.

**Test.** `TestResumingCanBeRunAgainAndNeverWritesASecondGenesis`, `TestAFolderIsReplacedThoughACrashFollowedItsRename`, `TestAWriteThatIsCutShortSpoilsNoEarlierOutput`.
