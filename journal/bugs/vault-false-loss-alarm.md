# Vaults said that confirmed data was lost when none was

**Found by** reading the code, and shown by an independent test of the known bugs.

**How it showed.** A write reached five vaults and was never answered, its gateway crashed, and two other vaults lost their disks. `status` said `lost`, all nine vaults were unready, and every challenge matched.
With one vault dead for good, such a write also kept the others unready. And just after a restart, pruned data could pass for lost.

**Cause.** The disks then hold exactly what they would if the write had been confirmed. A vault also forgot, at a restart, by which epoch it had pruned.

**Fix.** While a lane's tap answers, only its [extents](vault-loss-unreported.md) or an end mark show that a block was confirmed, and no vault waits for a block beyond them. Without the tap's word, vaults and `status` say only that data may be lost. A vault saves the epoch by which it prunes, and reports no loss until it has read that seal again.

**Cost.** None beyond that of the extents.

**Test.** `TestAWriteThatWasNeverConfirmedIsNoLossAndKeepsNoVaultWaiting` and `TestWithoutTheTapsWordALossIsOnlyCalledPossible`, in `test/retention`. `TestNoLossIsReportedUntilTheSettledEpochHasReachedThePrunedOne` and `TestSimulationWithTheTapsWord`, in `internal/operator/vault`.
