# Fixes had outdated three long tests

**Found by** the first run of those tests since the fixes. The gate has none of them.

**How it showed.** The soak reported the planted bug `ack-before-sync` as a breach of P2, and never of P1. The test of silent tokens got 332 mismatches where it wanted none.
And a stock witness answered 409, not 403, to a checkpoint that was meant to lack the office's signature.

**Cause.** In each case the product was right. Replicas now halt when a tap tells them of records that they lack, so the soak never got to ask for those records.
The adapter now [looks for stop strings itself](stop-string-dropped-the-end.md), so llama.cpp holds no token back, and claiming tokens without computing them is a mismatch.
The office now signs a checkpoint with each of its keys, and the test removed only the last signature.

**Fix.** The bug is planted past the second defence too. The test of silent tokens wants the cheat caught, and the same request to match when it is answered in full. The witness's test removes all the office's signatures, and counts those that are left.

**Cost.** No test now plays silent tokens against a real server under the first dialect, `llama.cpp`. `TestOnlyCommittedTokensOfCompleteAnswersWithTheTapsNonceEarn` checks the rule that defeats them there.

**Test.** `TestEveryPlantedBugIsCaught`, `TestTokensThatAStopStringHoldsBackHideNoTraining` and `TestAStockWitnessCosignsTheLogAndRefusesAFork`, all long.
