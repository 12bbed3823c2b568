# How much of the budget does an epoch get?

**The problem.** A real engine runs far below the peak, so an honest half-busy site needs a budget of 72%. A cheat [could train within that](bugs/quiet-epoch-gets-a-busy-budget.md), even with no traffic.

| The budget grows with | Result |
|---|---|
| Nothing | Half an idle site can train, and pass |
| Bytes of output | A seeded answer from a cache costs a cheat nothing |
| Audited credit | It costs a cheat true work, but a cheat does that work in large batches, and an honest site with one client cannot |
| Turns that the office orders | They show only a job that starts and stops. The operator hears the order, and trains evenly |
| **The time for which requests were open** | Chosen. It bounds honest serving whatever the engine, so it accuses nobody |
