# `receipt verify --save` threw away the proofs that it had fetched

**Found by** an independent test of the clients.

**How it showed.** An epoch expired during the run. The office answered 503, nothing was saved, and all 32 receipts then expired.

**Cause.** One proof that could no longer be made failed its whole batch, and the command saved nothing after any error.

**Fix.** The office asks the other replicas, and answers `expired` for that receipt once they have forgotten it. The command saves what it has before it fails. It also looks every line up first, so that old lines do not use up the allowance for proofs.

**Cost.** One more lookup for each line.

**Test.** `TestProofsThatWereFetchedAreSavedAlthoughTheOfficeThenFails`. No test makes an epoch expire between the office's two calls.
