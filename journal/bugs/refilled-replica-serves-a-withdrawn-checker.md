# A refilled replica gave samples to a withdrawn checker

**Found by** an independent test of keys and access.

**How it showed.** A thief asked ten times a second. Within three restarts of one replica on an empty or old disk, it had decrypted up to 90 prompts.

**Cause.** A task cut withdrawn keys off once a second, and the replica answered as soon as it had caught up.

**Fix.** Each call is checked against the store when it begins, and again in the state from which it is answered. A replica that has not caught up gives no opening.

**Test.** `TestAReplicaThatCatchesUpShowsAWithdrawnCheckerNothing` and `TestNoServerWorksForADeadKey`, in `test/amendments`.
