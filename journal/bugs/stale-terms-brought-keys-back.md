# An old file of terms brought replaced keys back

**Found by** an independent test of the operator's tools.

**How it showed.** The operator proposed a file that it had written before its own key and the opening key were replaced. Both parties signed, and the old keys were in force again.

**Cause.** Only nodes' keys were compared with earlier terms.

**Fix.** The operator's key, the opening key and both draw keys are compared too, by both parties and by the ledger.

**Cost.** None.

**Test.** `TestReplacedKeysNeitherComeBackNorAreLostTooSoon`.
