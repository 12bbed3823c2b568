# One crash of a gateway could put an honest operator over a budget

**Cause.** Five-minute epochs got a twelfth of the hourly budgets for refusals and aborts: 300 MiB of prompts, and 30,000 answers. A tap holds up to 4 GiB and 32,768 calls, and all that a lost gateway had count, even if they are resumed. An unstreamed call has no output until its end, so its whole prompt counts. On real processes, a gateway that was killed with 110 of 3.5 MB gave `input-over-budget`, though all were resumed.

**Fix.** Those budgets too are an hour's, and must last for [`budget_window`](short-epochs-multiply-budgets.md). An hour allows what it did before. To exempt resumed calls would let an operator double any answer in the draw for nothing.

**What was left.** The hour's 3.5 GiB is less than [a full tap's prompts](full-tap-exceeds-a-budget.md).

**Test.** `TestADeploymentsBudgetsDoNotGrowWithShorterEpochs`, `TestTwelveShortEpochsShareTheBudgetsOfAnHour` and `TestCallsThatAGatewayLosesAddUpOverShortEpochs`.
