# Five-minute epochs multiplied the budgets

**Cause.** The budgets for gaps and restarts began again with each epoch, and have floors. An hour allowed 6 minutes of gaps, 6 minutes with no gateway and 36 restarts, where an hourly accord allows 1, 1 and 3. Checkers also forgot probes that were held in vain after 130 s, and not 21 minutes. The other budgets grow with the epoch, and were the same for each hour.

**Fix.** The policy's `budget_window`. With epochs of minutes, `accord assemble` sets it to an hour, and gives an hour's budgets. One epoch may use all of them with no finding, but coverage is unconfirmed if a link exceeds them within any hour. Checkers remember held probes for as long as with hourly epochs.

| Other option, weighed on paper | Why not |
|---|---|
| A twelfth of each budget | 5 s and no restart at all would accuse every honest operator |
| A finding for the window | Its evidence would be thirteen seals. A finding of a budget also leaves coverage only unconfirmed |
| An hour for every accord, with no key | It would judge old periods by terms that nobody agreed to |

**Test.** `TestTwelveShortEpochsShareTheBudgetsOfAnHour`, `TestRestartsAddUpOverShortEpochs`, `TestFrequentProbesDoNotRenewTheBudgetForWaitsSooner` and `TestADeploymentsBudgetsDoNotGrowWithShorterEpochs`.
