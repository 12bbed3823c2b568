# With no hard links, `--save FILE COPY` can lose a line that is appended meanwhile (open)

**Found by** an independent test of the fixes to `--save`.

**How it showed.** The input was a copy of FILE, and a program appended a line to FILE during the save. The line was then in no file, and the command exited with 0. The lack of hard links was imitated by making `linkat` fail.

**Cause.** If the link fails, and FILE had no unproved lines of its own when it was read, `save` writes the new file again and renames it with no lease. That drops what was added since. A system with no leases takes the same path. [Only a pipe](save-through-a-pipe-without-links.md) is refused.

**Fix.** None yet. Refuse that rename if FILE has grown since it was read. Where there are leases, keep the lines that were copied, and rename under the lease.

**Cost.** None.

**Test.** `TestSavingACopyOverItsFileWithNoHardLinkKeepsALineThatIsAddedMeanwhile`, in `internal/cli`, which is expected to fail.
