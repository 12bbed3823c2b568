# `--save OUT FILE` dropped the proofs from before a successor

**Found by** an independent test of receipts.

**How it showed.** OUT had the five lines, and none of their proofs.

**Cause.** A proof in FILE.proofs joined its line only if it held under today's accord.

**Fix.** It also joins it if it holds under the accord that was saved with it.

**Cost.** None.

**Test.** `TestAProofUnderAnotherAccordStaysWithItsLine`.
