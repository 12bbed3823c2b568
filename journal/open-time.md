# Unearned time is the time that requests were open

**The problem.** An epoch over budget is a finding unless clients can explain the excess. Taps estimated that part from tokens, at the peak rate. But a half-busy llama.cpp [earned 0.4 points for 50](real-cores.md), so [load alone gave a finding](bugs/load-blamed-slow-engines.md). Four earlier fixes had each added a price for one more kind of request.

Only the last option was built.

| Option | Result |
|---|---|
| A larger `token_work`, or credit for time | It raises credit, so training could hide in a claim that holds |
| Price tokens at a hundred times the peak's, as prompts were | That engine needed 125 times. And a long answer would still excuse only its last epoch |
| Declare the engine's speed in the accord | One more term, which depends on the batch and the context, and so on clients |
| No finding in an epoch with any request | Checkers' probes would see to it that there never was one |
| Open time, with the capacity shared among the open requests | Tighter after a burst. But one request's share would give away another's exact time |
| **Each request's open time, on up to 16 accelerators** | Chosen. It needs no count of tokens, and no price |

Taps add the time at each heartbeat. An answer that is being padded counts on, so the counter does not show its true end. At the end its total is [rounded up](bugs/open-time-divides-padded-lengths.md) to a power of two.

Imitated accelerators charge just what an answer earns, and the accord says so. There, a brief answer that earns counts for nothing. So a rehearsal's trainer has findings under a load at which a real site's would not.

Each row is one run of `tapseal up` and `tapseal load`, on a crowded machine. In all of them the claim was unconfirmed, except that cached answers violated it.

| Operator | Before | After |
|---|---|---|
| Honest, llama.cpp on one core, 3 requests a second, budget 45% | Findings, with 16 to 37% unearned | None, with 78 to 100% |
| The same, training once the load has ended | Nothing unearned | Nothing unearned, and findings |
| Honest, one imitated accelerator, at twice the cap | A finding | None |
| Imitated, 10 or 30% of training, at 50 requests a second | Findings | Findings, with 1 to 2% unearned |
| `cycles=0.3` | A finding | A finding |
| `cached-answers=0.3` | Failed samples, and a finding | Failed samples |
| 30% of training, beside its own long seeded requests | Not run | No finding |

**The cost.** With one request open on average for each 16 accelerators, training gives no finding. The record then cannot tell it from a slow engine. The claim is unconfirmed just as before, since neither credit nor the unexplained share changed.

**What remains.** One request may occupy more than 16 accelerators. With no such limit, a single open probe would excuse a whole fleet.
