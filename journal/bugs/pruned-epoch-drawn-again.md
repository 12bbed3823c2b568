# After every disk of the inspection is restored, a pruned epoch is drawn again (open)

**Found by** a test of the fix for [lanes whose numbers are used again](lane-number-used-again.md).

**How it showed.** On the fake clock, the replicas, the office, the checkers and the tap went back to copies from epoch 1, after four epochs had been audited. Epoch 1 was sealed and drawn again. The vaults had pruned it and gave it up, so an honest operator got eight missed reveals.

**Cause.** Only the vaults knew better, and the replicas take no reminder from the operator.

**Fix.** In part. A vault never gives up an epoch that it has seen settled, and logs why. The verdicts then wait for a day, in which the parties can sign a successor accord. A vault that kept running does not look at such an epoch at all.

We know of no way to go further. If the vaults' word excused a miss, any operator could claim this. They could instead show the seal of the lost time, which bears a majority's cosignatures and so proves the loss. But that needs a new way out through the taps, which the operator could also signal in, and was not built.

**Cost.** Service stops. If nobody acts within a day, or a vault has lost its note of the settled epoch, the reveals are missed.

**Test.** `TestAnEpochThatOnlyTheVaultsKnowToBeAuditedDoesNotStopTheService`, in `test/replicas`, is expected to fail for the stop. It fails in earnest if a reveal is missed.
