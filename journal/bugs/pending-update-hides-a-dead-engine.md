# While an update was pending, checkers that could not replay the present weights were ready

**Found by** an independent test of the operator's tools.

**How it showed.** A model's update was enacted a day ahead, and the checkers' server for the present weights died. Every checker stayed `ready`, and `status` said that all was well, even once the link answered 503.

**Cause.** Readiness went by the latest terms, and not by those in force.

**Fix.** A checker needs an engine for every model of the open epoch and of later ones. A replayer does not know the epoch, so it is its checker that shows this.

**Cost.** None.

**Test.** `TestACheckerNeedsAnEngineForAModelUntilItsWithdrawalApplies`, in `test/checkers`.
