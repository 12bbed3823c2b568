# `--save` fell behind, lost 76% of the proofs, and exited with 0

**Found by** an independent test of receipts.

**How it showed.** A customer with 60 answers a second reached each line just after it had expired.

**Cause.** The console charged each proof for a seal that it verifies once in a call, even for an expired release. The command fetched the accord after every 16 proofs, and took an expired line for a success.

**Fix.** A proof costs two units, and each epoch of a call 16. The batches grow to 256. `--save` exits with 2 while any line has expired with no proof. A line of FILE.proofs that an interrupted run left unfinished is `unproven`, and no longer `invalid`.

**Cost.** A file with expired lines fails every later `--save`, until they are moved out.

**Test.** `TestSavingFailsIfAnAnswerHasExpiredWithNoProof`, `TestProofsOfOneEpochShareTheCostOfItsSeal`, `TestWhatAnInterruptedSaveLeftIsNotInvalid`.
