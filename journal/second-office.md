# A second office

**The problem.** While the office was lost, nothing was drawn, the vaults filled, and nobody could look up a receipt.
The options were compared by argument, and only the last was built.

| Option | |
|---|---|
| Two processes with one key | No format changes. But replicas could not tell them apart, in quotas or in reminders, `status` would see one, and neither could be retired |
| A standby, with a lease | It needs a timer, and its code is cold until the day that it matters. Nothing needs exclusion, since a root has one draw |
| A draw key for each | Whoever chose the office would choose between two draws |
| **A signing key for each, one draw key, and all at work** | Chosen. No encoding changes, so old accords keep their identity |

The log's key and the notes' key already derived from the draw key. Orders and cases were already facts that merge.

## What two at once broke

| Where | What would have happened | Now |
|---|---|---|
| Reminders | After a cold start, replicas go on at the word of two inspectors. Two offices would have been those two | They count as one party |
| Cosigning after a start | The first office's reminder ended the wait, though only the other might remember | It waits for all, for the same two seconds at most |
| Witnesses | The slower office found a longer log at the witness, and reported another history | It asks a majority of replicas whether so many epochs are sealed. If they are, or none answers, it tries again later |
| Amendments | One proposal, enacted at both, gave "two different amendments" | The body decides, as it does for the version. Both signatures must verify |
| The archive | The second link to a name failed | The loser reads the file back, and verifies it |

## Retiring one

An office retires like a tap: it works until the stated epoch, and then exits. Nobody waits for it. It cannot enact its own
retirement, since only a survivor's signature shows that a key is left for the next amendment. Retiring does not take the draw key from it, so [that is replaced too](bugs/retired-office-kept-the-draw-key.md).

## Not built

Libraries do not move to another console by themselves. A balancer does that for all three languages. Offices do not
agree on who posts to the webhook, since a post that both left to the other would be lost.
