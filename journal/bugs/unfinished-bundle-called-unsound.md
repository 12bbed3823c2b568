# `verify` called a true but unfinished bundle unsound

**Found by** an independent test of the office.

**How it showed.** A file from `export --saved`, in which a challenge had no verdict, gave `UNSOUND`, which means damaged or forged.

**Cause.** Missing verdicts were allowed only beside a failed one.

**Fix.** It prints `UNFINISHED`, and still exits with 1, since somebody may have left out the votes for a mismatch.

**Cost.** None.

**Test.** `TestVerifySaysWhatABundleLeavesOpen`, in `test/deploy`.
