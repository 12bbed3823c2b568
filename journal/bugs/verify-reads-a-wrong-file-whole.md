# `verify` read all of a wrong file into memory

**Found by** an independent test of the guards.

**How it showed.** A ZIP file of 2 GB passed 1 GiB before anything was said.

**Cause.** It identified a file only after reading it.

**Fix.** It looks at the first bytes first, and reads at most 2 GiB of anything but a dossier.

**Cost.** A file that begins as a bundle does is still read up to that size.

**Test.** `TestVerifyLooksAtAFilesStartBeforeItReadsTheRest`.
