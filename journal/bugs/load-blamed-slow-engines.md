# Load gave a slow, honest engine a finding of unexplained compute

**How it showed.** By arithmetic, and then with llama.cpp on one core, under more load than its budget allowed for.

**Cause.** There were three. Taps priced tokens at the peak, though an engine may run at under 1% of it. They counted an answer only when it ended, so a long one excused none of its earlier epochs. And readers held credit beyond `served_cap` against the operator.

**Fix.** Unearned time is now [the time for which requests were open](../open-time.md), counted as it passes, and the credit beyond the cap. Epochs that an earlier release recorded keep their counters, so only the third cause is mended for them.

**Tests.** `TestUnearnedTimeCoversASlowEnginesTokens`, in `core/tap`, replaces the tests of each price. `TestASlowChatThatEarnsHasItsTimeExcusedButNotCredited` and `TestALongAnswerIsExcusedInEachOfItsEpochs`, in `test/link`. The case "beyond the cap" of `TestClientsWithSeedsDoNotMakeAnHonestOperatorLookAsIfItTrains`, in `test/cheats`.
