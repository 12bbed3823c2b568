# Very large answers kept other users' text beyond its term

**Found by** reading [the fix for padding](padding-holds-up-pruning.md).

**How it showed.** Renewing seven open prompts of 8 MiB took 64 s, and each further one would add 32 s. Their link prunes nothing meanwhile.

**Cause.** Renewals have an allowance of 256 KiB a second, so that clients cannot multiply the vaults' load.

**Fix.** A renewal that has lasted for half an epoch, and at least 30 s, needs no allowance.

**Cost.** A client can have each of its open exchanges written twice an epoch.

**Test.** `TestARenewalEndsSoonHoweverLargeItsExchanges`. `TestRenewalsAddLittleToWhatIsWritten` has the client's side.
