# A forged accord of 4 MB exhausted `verify`

**Found by** an independent test of the guards.

**How it showed.** It passed 1 GiB with no verdict.

**Cause.** Each of four million empty names became an error.

**Fix.** The check of the terms keeps twenty errors.

**Cost.** None.

**Test.** `TestForgedTermsCostFewErrors`.
