# A site could train unseen in the epoch in which it left

**Found by** a reading of the code.

**How it showed.** A site trained from a seal until it proposed `--leave`, and the office's `enact` saw nothing wrong.

**Cause.** `enact` looked only at sealed epochs, and no standing counts one that is sealed after the proposal.

**Fix.** `enact` waits until that epoch is archived. If it is over budget, the operator must propose again, which makes it count. A site whose record already ends in doubt need not wait.

**Cost.** Closing a site that accounts for compute takes up to one more epoch.

**Test.** `TestASiteCannotTrainUnseenInTheEpochInWhichItLeaves`, in `test/sites`.
