# A withdrawal excused the follow-ups of level 1, and the checkers got the blame

**Found by** an independent test of [the excuse for withdrawn keys](withdrawn-key-convicts-by-misses.md), before it was released.

**How it showed.** An epoch was drawn at level 1, and the level was raised. The operator then withdrew the tap's key, and destroyed the answers of that epoch's reserve. Over 100 missed follow-ups ended as `not-replayable`.

In another run, an amendment gave a tap a new key. The operator withdrew the old one in the same epoch, which cost it no service, and showed no sample. The standing was rightly unconfirmed. But it said only to ask the checkers, and neither `findings` nor `status` spoke of a withdrawal.

**Cause.** A checker fetched the seal of a follow-up's own epoch only from level 2. Otherwise it went by the seal of the epoch that opened it, which came after the withdrawal. And only the console's description of the finding had learnt of the second cause of `not-replayable`.

**Fix.** A missed follow-up of level 1 is never excused. The standing, its advice, `findings` and `verify` name both causes.

**What is left.** They do not say which cause it was, since a summary has one count for both. The finding's subject is still the inspection.

**Tests.** `TestALaterWithdrawalExcusesNoMissedFollowUp`, in `test/followups`, and `TestOnlyAKeyThatWasWithdrawnBeforeTheSealConvictsNobodyOfAMiss`, in `test/restarts`.
