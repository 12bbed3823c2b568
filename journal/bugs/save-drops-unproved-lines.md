# `--save OUT FILE` deleted the lines of OUT that had no proof

**Found by** an independent test of an earlier fix.

**How it showed.** An exchange that was not sealed yet was saved to OUT, and FILE was then emptied. The next run left no copy of it, and exited with 0. Naming another history as OUT emptied that too.

**Cause.** [Only lines with proofs were kept](save-to-another-file-drops-proofs.md).

**Fix.** Every line of OUT is kept. If it has lines of its own with no proof, it is replaced as carefully as FILE would be, so that lines which are added meanwhile stay too.

**Cost.** OUT never shrinks. If it has such lines, it keeps its permissions, and is refused while another program holds it open.

**Test.** `TestSavingToAnotherFileKeepsItsLinesThatHaveNoProof`, in `internal/cli`.
