# The operator was told of a gap that was explained, and not of a tap that stood still

**Found by** an independent test of the request log and the bulletin, on real processes, and by the test of the alerts. None of it was released.

| How it showed | Cause | Fix |
|---|---|---|
| After a tap came back, the operator's `findings` kept an `unexplained-gap` for good, where the office listed one outage | The bulletin counted a silence that an outage had settled | It leaves that out, once the outage shows |
| With the tap stopped for 300 ms, `trace` named the link, or a stage of 3 ms, and no alert counted the delay | A request's time began when the tap first saw it | After a long wait, the tap asks the kernel when the bytes came |
| A whole answer that no majority took was logged as `length`, with its wait under `release` | The line had the record's ending, and the client had an error | The tap says that it failed the response |
| Of nine vaults that stalled together, three were named | A quick acknowledgement replaced the slow one | A vault that has just come out of a stall is named too |
| With long epochs, `status` and an alert went on naming a checker that was back, until the next seal | The replicas' word outlasts the wait, and kept its names | It names nobody once the wait is over |
| With its own vaults down, the operator was told to call the office, and that replicas were slow | Replicas refuse records while reveals are overdue | `status` blames vaults that are unwell and late, and such a tap's lags are dropped |
| An alert said that 273% of requests were delayed | Refusals counted as delayed, and not as ended | They count as neither |

**Test.** In order: `TestTheOperatorLearnsOfItsMismatchesAndFindingsButNothingOfTheCheckers`, `TestTraceNamesEachSlowStageInsideTheFirewall`, `TestAWholeAnswerThatTheReplicasNeverTookIsLoggedAsUncommitted`, the second again, which shows that fault only now and then, `TestTheOperatorIsNotToldToCallAboutACheckerThatIsBack`, `TestAnOperatorWhoseVaultsAreDownIsToldToCallNobodyElse`, and `TestASlowRefusalIsNotCountedAsDelayed`.
