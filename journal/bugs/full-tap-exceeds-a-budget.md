# A crash with a full tap's prompts gave a finding

**Cause.** `unanswered_budget` is a rate, of 1 MiB a second. A crash loses a stock: all that is open, which can be 5 GiB. [An hour's budget](one-crash-exceeds-a-budget.md) is 3.5 GiB, and with epochs of seconds the budget is 60 MiB. A tap also bounded bodies, while the budget counts prompts, which can be longer.

| Option | Why not, or why |
|---|---|
| Raise the default to a full tap | With epochs of ten seconds, a cheat could take in 1.8 TiB an hour and stay confirmed |
| Exempt resumed calls | A tap keeps only 1 GiB for resuming, and the operator could double answers in the draw for nothing |
| Admit no more than the budget | It refuses honest clients, to guard against a rare event |
| The tap counts crashes apart | A new counter in every head, and a cheat need only drop its connection |
| **A second budget, for one epoch in an hour** | Chosen. The rate stays as it was, and the seals' counts stay true |

**Fix.** The policy's `crash_budget`, whose default follows from the tap's limits. An epoch gets a finding only beyond both budgets. A link that needs the second twice within an hour leaves coverage unconfirmed, by however little. A tap now reserves room for a prompt that is longer than its body.

**Cost.** A cheat gets 5.125 GiB more on a link in an hour, since no evidence tells a feigned crash from a true one. An older accord keeps its terms until it is amended.

**What is left.** Nothing but `max_tokens` bounds the output of open streams, so a crash can cut short more than both budgets. With epochs of seconds, `abort_budget` is 6,000 answers, which is less than a full tap.

**Test.** `TestOneCrashIsExcusedAndTheNextIsNot`, `TestAFullTapMayBeLostOnceAnHour` and `TestAPromptThatOutgrowsItsBodyNeedsRoomForItself`.
