# An epoch is judged by the rules that it was sealed under

**The problem.** Readers derive budgets' and compute's findings afresh. So a mended rule [changed the past](bugs/upgrade-erases-compute-findings.md), and several more rules needed mending.

| Option | Result |
|---|---|
| Store the findings | Old clusters have none stored, and a bundle must verify alone |
| Go by the bundle's version | An epoch that is closed but not yet archived would change, and a finding's own evidence has only seals |
| A term of the accord | Nothing would be mended until both parties had signed |
| **A bit in the seal** | Chosen. The root covers it, and it never goes back |

Seals of formats 3 and 4 look alike, so those two are told apart by the bundle. A lying proposer can keep the old rules only until an honest one has made a seal.

Findings and claims keep their old rules. At first we corrected falsely green claims for old epochs too, which [changed standings that had been reported](bugs/upgrade-changes-old-standings.md). Only the bound on work is still corrected, for epochs that never counted any.

## Open requests

One open request must excuse 256 accelerators at one site, and must not hide training on two at another. The record cannot tell a slow engine from a trainer, so only the accord can.

| Option | Result |
|---|---|
| Cap the excuse at `served_cap` | The default of 30% hides 30% of training |
| A smaller default cap | Any client could give an honest operator a finding |
| Grade every such epoch over budget | Seeded clients turn an honest site purple. It is the rule only if nothing is declared |
| **Declare a width and a share** | Chosen |

Within `serving_percent`, a shortfall is an ordinary doubt, and beyond it a finding. So a cheat can train with that share and the budget, and be only unconfirmed. With no share declared, open time withholds the finding, but not the grade.

Imitated accelerators charge by the token. There a request excuses at most the cost of 32,768 tokens, or of its own larger limits: about a third of a second. We first let that lower the grade too, but [a cheat can keep sending such requests](bugs/short-streams-hide-training.md).

We looked again for a default under which seeded clients leave an honest site only unconfirmed. Each would also cover a cheat, so none was built.

| What would lower the grade | What a cheat does |
|---|---|
| The recorded bytes, at the price of a token each | It asks for log-probabilities, which have hundreds of bytes a token |
| A new count of the tokens that earn nothing | It answers its own seeded requests from a cache. And a real engine takes far more than their price, so its honest site would stay purple |

Later we built two such rules, and ran each on two sites with the same seeded load. One serves it. The other repeats one answer from a cache, at the same pace, and trains with 25% of its capacity.

| With no `serving_percent`, open time lowers the grade | Honest site, 26% missing | Trainer, 25% missing |
|---|---|---|
| Never, which is the rule | `over-budget` | `over-budget` |
| Up to the price of the delivered tokens | `unconfirmed` | `unconfirmed` |
| Up to `served_cap` | `unconfirmed` | `unconfirmed` |

No rule can part the columns. A seeded request must get the same answer each time, so a cache gives a tap the same bytes at the same moments, and every replay matches.
The records could be made to differ only by breaking that promise, or by holding all seeded requests, embeddings and hang-ups to the budget, which would refuse ordinary clients.
So the parties must choose a share, which is now [`engine_percent`](engines-share.md). Until they do, such a site has no finding and no violation, and its claim names clients as a possible cause.

An earlier check of the webhook waited for an amber grade while 90% of the capacity trained beside six streams a second. That grade was this bug. Its copy declares `serving_percent = 100` wherever the programs know the term, and is otherwise the same.
