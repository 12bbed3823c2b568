# Checkers that were cut off from a seal pass for its witnesses (open)

**Found by** an independent test of the fixes to the ledger.

**How it showed.** Two checkers missed a seal. The replicas were then restored, and gave that epoch a second root.

**Cause.** A cold start goes on once two inspectors that kept running are heard. Running does not show that they saw the last seal.

**Fix.** None yet for checkers that were cut off.

**Test.** `TestCheckersThatWereCutOffOverALostSealAreNoWitnesses` is expected to fail.
