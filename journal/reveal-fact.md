# Whether a reveal was in time is one fact

**The problem.** A missed reveal counts against the operator, so it must never be caused by a fault of ours. And the checkers must
agree on it, or a challenge never ends.

## The options

The first two were dropped on paper. The executions that break them are tests in `internal/replica/rules_test.go`.

| Option | What goes wrong |
|---|---|
| Each checker fetches from the vault, with its own timeout | The operator answers one checker, a second votes missed, and the third lies: three different votes, and no verdict ever. A paused checker wakes late, and accuses an honest operator. |
| The vault posts to the ledger, by a wall-clock deadline | An outage of the replicas, or a jump of a clock, runs the deadline out. |
| **One write-once fact: the blob's hash, or "the deadline passed", in ledger time** | Every opening is stored on a majority of replicas, so it must be encrypted to the checkers. |

With the last, a vote is a function of the ledger and one blob. Checkers have no deadline at all, and their queue is just the reveals that lack their vote.

## Keeping our faults out of the deadline

Ledger time was not enough by itself. Reading the code as a replica that pauses at the worst moment turned up the rest.

- **A tick counts for 400 ms at most**, and is written only just after a majority has synced. So an outage of any length costs the vault one tick.
- **Proofs are stored before the draw is.** If they were computed on request, a draw could be accepted and its deadline run while
  no replica could say which records to open.
- **A draw is good for one tick.** A replica that stamps the deadline and then pauses would otherwise commit a deadline
  that has already passed. The transaction requires ledger time to be unchanged, and is stamped again if it is not.
- **The client tells slow from dead.** A paused replica need not stop ledger time, so the time that a vault takes to give up on it comes out of the
  deadline. The first client waited a fixed time, two seconds for large calls, because anything shorter would send a slow upload to every replica.
  Now it asks for the replica's status every 400 ms during a call, and moves on when that goes unanswered for 400 ms.

One case is left, and cannot be removed: a vault that reaches no working replica for a whole deadline looks exactly like one that refuses.

## Cost

Three replicas and their clients in one process, with 3 KB openings, over ten epochs of 3,000 to 3,721 samples:

| Step | Time |
|---|---|
| The draw: prove each sample among 100,000 records, store the proofs, write the fact | 0.55 to 1.03 s |
| The reveals: fetch and check the proofs, store the openings, write the facts | 0.48 to 0.68 s |
| Three checkers, each fetching one opening at a time, vote on the backlog of 33,300 | 55 s |

The machine was a 32-core Xeon VM at 2.3 GHz with one virtual disk and a load average in the hundreds, so take these as upper bounds.

    TAPSEAL_LONG=1 go test ./internal/replica -v -run Backlog

Dissent is one finding for each checker and epoch, with the count in the epoch's summary. One for each vote would let a
lying checker add 3,000 permanent keys an hour to the ledger.
