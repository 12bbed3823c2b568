# With no hard links, `--save FILE COPY` could lose a line that was appended meanwhile

**Found by** an independent test of the fixes to `--save`.

**How it showed.** The input was a copy of FILE, and a program appended a line to FILE during the save. The line was then in no file, and the command exited with 0. The lack of hard links was imitated by making `linkat` fail.

**Cause.** If the link fails, and FILE had no unproved lines of its own when it was read, `save` writes the new file again and renames it with no lease. That drops what was added since. A system with no leases takes the same path. [Only a pipe](save-through-a-pipe-without-links.md) is refused.

**Fix.** That rename is refused if FILE has grown since it was read.

**Cost.** None. A program that opens FILE in the instant between that check and the rename still writes to the old file, and with no second name nothing can find its line. So do not save over a file that is in use on such a file system.

**Test.** `TestSavingACopyOverItsFileWithNoHardLinkKeepsALineThatIsAddedMeanwhile`, in `internal/cli`.
