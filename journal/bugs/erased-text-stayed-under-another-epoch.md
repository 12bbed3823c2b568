# `erase` reported success while the exchange stayed under another epoch, or on a retiring vault

**Found by** an independent test of the operator's storage.

**How it showed.** `explain` still printed the erased answer, as a follow-up, or as the next epoch of a long stream. A retiring vault that was down went unnamed.

**Cause.** Erasure went by the epoch that drew a case. The command never learnt which vaults were still retiring.

**Fix.** Erasure goes by a hash of the exchange's salts, which stays in the erased case. Vaults pass it on, and erase a later case at its verdict. The command first learns the vaults, and exits with 2 if it cannot. A case that an earlier release erased kept nothing to know its exchange by, so its other epochs must be erased by their own numbers.

**Cost.** An erased case has 16 more bytes. The command asks each vault twice.

**Test.** `TestAnErasureCoversEveryCaseOfItsExchange`, `TestErasureAsksARetiringVaultToo`.
