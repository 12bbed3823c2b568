# `loss resume` gave the new folders to root, and took nodes off their disks

**Found by** an independent test of the operator's tools.

**How it showed.** After root had run the command, replicas that ran as an ordinary user exited with `permission denied`. Where a data folder was a link to the node's own disk, the node went on beside the link, on the root file system, and `status` said that all was well.

**Cause.** The command renamed the folder, or only the link, and left a new one to be made by whoever came next. So [the earlier fix](genesis-belonged-to-root.md) covered only a folder that was already empty.

**Fix.** It renames the folder that the link leads to, and makes a new one there, with the same owner and mode. A missing folder gets its parent's owner. A user's link to somebody else's folder is refused, so that root moves nothing for that user.

**Cost.** A link to a mount point is now refused, like the mount point itself, until its contents are moved.

**Test.** `TestAFolderThatIsSetAsideIsReplacedOnItsOwnDisk` and `TestRootLeavesANodesFolderToItsOwner`, in `internal/site`.
