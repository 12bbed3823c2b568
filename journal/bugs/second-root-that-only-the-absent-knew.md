# An epoch got a second root while the only node that knew the first was away

**Found by** reading [an earlier fix](second-root-beside-cut-off-checkers.md), which left this open. Looking for the same mistake then found it for a vault and for the fourth replica.

**How it showed.** Every office and checker was cut off while an epoch was sealed. The other nodes were restored to before the seal, but for one, which stayed away. The replicas sealed the epoch again.

**Cause.** Offices and checkers that had kept running stood in for the absent node, though they could not know what had happened during the cut.

**Fix.** No replica cosigns a seal until an office, a checker or every tap holds its [pledge](../pledges.md). A replica whose disk is behind its pledge waits for the absent, and names them.

**Cost.** [A little time for each seal, and two more cases in which the replicas wait](../pledges.md#cost).

**Test.** "A seal that only an absent tap saw is not made again" (a test that has since gone), "A seal that only an absent vault saw is not made again" (a test that has since gone), `TestASealThatOnlyAnAbsentReplicaSawIsNotMadeAgain` and "With no office or checker a seal waits for every tap" (a test that has since gone).
