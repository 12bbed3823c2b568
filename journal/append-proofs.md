**Partly replaced:** missing lines now [go to `OUT.proofs` too](bugs/save-split-a-line-begun-meanwhile.md).

# Saving proofs without rewriting a file

**The problem.** `receipt verify --save FILE FILE` replaced a file to which the user's program was appending. Losing no line took leases, hard links, `RENAME_EXCHANGE`, a lock, and files of stragglers. That bred 18 bugs, and worked only on Linux.

| Option | Result |
|---|---|
| Go on mending the rewrite | Each fix had needed another |
| Append only sealed lines to another file | The guide's command would stop working. Whoever rotates FILE after `--save OUT` would lose the lines that are not yet sealed |
| **Append missing lines to OUT, and later proofs to `OUT.proofs`** | Chosen. About 130 lines in place of 410, and both of the guide's commands work unchanged |

`OUT.proofs` has whole exchanges, and not only proofs. That doubles the disk, but the file can be checked alone, also on the console's page.

**What it costs.** A program that read the proofs out of FILE must now read `FILE.proofs`. Two runs at once can append the same line twice. If OUT ends in an unfinished line, no exchanges are added until that is finished or deleted.

**Tests.** The 25 tests of the rewrite went with it. `TestSavingProofsOnlyAppendsAndLosesNothing`, in `test/clients`, has the scenarios that still apply: an open and locked file, half a line, a killed run, a forged proof, a copy of the file, and runs at once.
