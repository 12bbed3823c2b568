# A test wanted a period to pass that no probe had tested

**Found by** the gate.

**How it showed.** `TestAPeriodAfterASitesLastEpochLacksItButWarnsOfItsViolation` failed once. Its message was lost, but its kept log has no request in four of the period's five epochs. It then failed in 3 of 40 runs, each time for too few receipts.

**Cause.** The test's own race. Each checker probes every two seconds on average, so in about one of twenty periods of four seconds two of them get no receipt. "Unconfirmed" is then right.

**Fix.** The test waits for those receipts, and then checks all that it did. So does `TestEveryReaderJudgesEachPeriodOfAFaultyHistoryAlike`, which had the same race.

**Cost.** None.

**Test.** The same two.
