# One awaited receipt kept all the others from their proofs

**Found by** an independent test of restores, on real processes.

**How it showed.** The replicas were restored, and one tap stayed away. `receipt verify --save` failed for a whole file with one of its receipts, until the others had expired.

**Cause.** Such a record is neither held nor missing, since its tap may send it again. No status said so, and the replica failed the whole call.

**Fix.** The status `awaited` says so. The command shows it as `unproven`, and saves the other proofs. The console gives it only with `?partial`, since older clients do not know it. A complaint still fails.

At first the browser's page, the JavaScript package and Go's `Prove` did not ask for it, and gave an error of the office's in its place. All three now give the status.

**Test.** `TestARecordThatRestoredReplicasAwaitHoldsUpNoOtherLookup` and `TestAnAwaitedReceiptHasAStatusOfItsOwn`.
The first failed with `?partial` ignored.
