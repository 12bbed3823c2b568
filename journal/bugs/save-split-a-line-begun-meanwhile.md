# `--save` could split a line that a program began while it ran

**Found by** reading. It needs `--save OUT FILE`, where another program appends to OUT through a buffer.

**Cause.** The command noted whether OUT's last line was unfinished when it read the file. If a line had been begun since, it put a newline and its own lines in the middle, and that exchange could no longer be read.

**A first fix** ended a last line only if the file had not grown since it was read. A program could still write between that check and the append.

**Fix.** The command no longer writes to an OUT that exists. The lines that OUT lacks go to `OUT.proofs`, with a mark, and are read as OUT's own. A new OUT is written under another name and then linked. Without links, it is left empty.
With no mark, a file that had been rotated would get back the lines of its old proofs.

**Tests.** `TestSavingDoesNotSplitALineThatWasBegunWhileItRan` and `TestSavingBesideAProgramThatIsWritingKeepsEveryLineWhole`, in `internal/cli`. Saving beside an unfinished line, or to UTF-16 or an array, used to be refused, and must now succeed.
