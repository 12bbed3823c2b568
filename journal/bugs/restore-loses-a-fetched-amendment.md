# A site that was restored from before a fetched amendment stopped sealing (open in part)

**Found by** an independent test of the operator's tools.

**How it showed.** Every party fetched a pending amendment, and then all data folders were restored from before it. `status` passed. At the amendment's epoch the seals stopped, and then the links. The runbook's remedy, to enact it again, said "It is in the ledger" and sent nothing.

**Cause.** The nodes take the amendment from `accord.toml`, and nothing compares that with the ledger. `enact` took the office's own file as proof.

**Fix.** `enact --sign` now always has the replicas confirm the amendment, which puts it back if its epoch is still ahead.

We first had each replica propose any amendment that its own copy had. That was undone: one replica with an amendment that the ledger had refused would then enact it, which `TestALiarPassesOnNoAmendmentThatTheLedgerLacks` showed. **Still open:** nothing names the cause before the seals stop, if the taps have the file too.

**Test.** `TestARestoredSiteTakesAnAmendmentAgainThatItsPartiesHaveFetched` has the replicas' side. The command was checked only by the independent test's script.
