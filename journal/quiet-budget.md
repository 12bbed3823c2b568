# How much of the budget does an epoch get?

**The problem.** A real engine runs far below the peak, so an honest half-busy site needs a budget of 72%. A cheat [could train within that](bugs/quiet-epoch-gets-a-busy-budget.md), even with no traffic.

| The budget grows with | Result |
|---|---|
| Nothing | Half an idle site can train, and pass |
| Bytes of output | A seeded answer from a cache costs a cheat nothing |
| Audited credit | It costs a cheat true work, but a cheat does that work in large batches, and an honest site with one client cannot |
| Turns that the office orders | They show only a job that starts and stops. The operator hears the order, and trains evenly |
| **The time for which requests were open** | Chosen. It bounds honest serving whatever the engine, so it accuses nobody |

## Beside a real engine

llama.cpp with the test model, the idle worker and a busy loop for a trainer shared one core of a crowded virtual machine. The worker alone did only 53% of that core's peak. The budget was 72%, with no `quiet_percent`. Each row is three epochs of 8 s, from one run.

| Operator | Missing | Answers' credit | Its budget | Compute |
|---|---|---|---|---|
| Honest, no traffic | 55% | 0 | 39% | Unconfirmed |
| 35% of training, no traffic | 69% | 0 | 38% | Unconfirmed. It is within the 72% |
| Honest, one client half the time, 3.0 answers a second | 72% | 0.19% | 72% | Just over |
| Honest, 2.7 answers a second in batches of 16 | 60% | 0.16% | 72% | Holds |
| 35% of training, one request held open | 64% | 0 | 72% | **Holds** |

**The quiet cheat no longer passes, but one open request brings it back.** It then leaves less missing than the honest site with one client does.
Credit would not have mended that. Batching freed 12 points for nearly the same credit, and the training cost only 9 to 14. So a cheat that makes up traffic in batches shows an honest site's credit and shortfall together.
No rule on the record can tell those apart. What is left is to keep the engine to a fixed part of the capacity, and to say in the standing's first lines how much is unproved. Here that read 66%.

**Our wrong guess** was that 35% covers any honest quiet site, so at first exceeding it was graded over budget. The first row shows that it does not. It now leaves only a doubt, which names the term. A `quiet_percent` of 60 would divide the first two rows.
