# A vote is a pure function, and two make a verdict

**The problem.** A verdict needs two of three checkers, may be delayed, and is never reversed. One checker may lie, and
any may be away for a day. So the two honest ones must agree *whenever each happens to run*. If they can differ even once,
the liar picks the verdict, or casts a third vote and there is none.

## The options

These were compared on paper. Only the last was built.

| Option | What goes wrong |
|---|---|
| Each checker asks the vault, with its own timeout | The operator answers one checker and not the next. A checker that was paused finds the deadline gone, and accuses an honest operator. |
| Checkers confer, or may revise a vote | It needs consensus among parties that should be independent, and a verdict can then be reversed. |
| A third outcome, "could not check" | Whatever crashes a replay becomes a way out. Gonka counted replay errors as valid, and skipped pruned payloads. |
| Compare within a tolerance | Honest checkers can fall on either side of it, and it leaks bits: see [replay.md](replay.md). |
| **Vote on what the ledger holds, and nothing else** | Openings must pass through the replicas, encrypted: see [reveal-fact.md](reveal-fact.md). |

`judge`, in `internal/checker/vote.go`, takes the accord, the sample, the record and the blob. It has no clock. A verdict is not
even stored: it is what two write-once votes say, so there is nothing to reverse and no race to write it.

Votes must agree on the *reason*, not only on the outcome. Honest checkers always do, so this costs nothing. It keeps a liar
from choosing the explanation that the office reads. A reason is one byte from a fixed list, so no parse error can quote a prompt.

## Whose fault is it?

Every failure is either voted on or retried, and each mistake is serious. Voting on our own fault is a false accusation. Retrying the
operator's is a challenge that never ends, which is how a cheat would escape.

| Failure | |
|---|---|
| The blob does not decrypt, parse, or open the commitment | vote: `bad-opening` |
| The model is not the one declared for that epoch | vote: `undeclared-model` |
| Too many tokens, a batch size out of range | vote: `impossible-metadata` |
| The checker holds the wrong opening key | retry |
| The replayer lacks the declared weights, dies or falls silent | retry |

The wrong key and a bad blob look alike, since both fail to decrypt. The checker therefore first compares its key with the accord's. A replay's
work is bounded by the request that the tap admitted, never by the metadata. `FuzzJudge` lets the operator commit to any opening, and demands a vote.

A replayer gets the request, the batch sizes and the ending. It does not get the claimed text, nor the token lengths and the final
state, though those count as metadata: with them it could return the right metadata hash without running the model.

## Replayers pull, one job to a stream

A slot is a stream that the replayer opens, and it gets a job only when free. The checker keeps no list of replayers and does no
balancing. A long replay holds one slot, and a slow replayer takes few jobs.

There is no time limit on a replay. Any limit that a long answer can exceed would be retried for ever. A busy slot reports twice a second
instead, and after three silent seconds its job goes to another. A replayer that keeps reporting and never finishes would hold that job. It is
the checker's own machine, and the other two checkers do not wait.

## Measured

On a 32-core Xeon VM at 2.3 GHz that was heavily shared (load average 90 to 240), so trust the ratios:
`TAPSEAL_LONG=1 go test -v ./test/checkers`.

| One checker is | Root to last verdict, all well | With the fault | Its share of the votes |
|---|---|---|---|
| dead | 267 ms | 290 ms | none |
| paused | 243 ms | 382 ms | none |
| cut off | 239 ms | 219 ms | none |
| running 1% of the time | 289 ms | 364 ms | 2% |
| lying | 287 ms | 382 ms | all, each outvoted |

Those are medians of seven epochs of 200 challenges. They tend to be somewhat longer with a fault, as one would expect: a verdict then
takes the slower of two checkers, not the middle one of three.

- 3,000 challenges took 4.7 to 4.9 s from the published root to the last verdict, draw and reveals included.
- With 1, 2 and 4 replayers of one thread, a checker made 17, 34 and 62 replays a second of an 8,000-token answer.
- A backlog of 30,157 drained in 19 s, and the checker peaked at 129 MiB. One of 90,515 peaked at 136 MiB.

## Wrong guesses

**That replayers would be the limit.** The checker first fetched eight openings at a time, to bound its memory, since a blob's size is unknown
until it arrives. A backlog of 90,000 then failed to drain in two minutes. The gauges showed 2,048 challenges taken and about seven being replayed:
eight fetches a round trip made 750 a second, with any number of replayers. With 32, under the same load, the backlog drained in 30 s, or 3,000 a second.
The cap is still there, at 32 a round trip. Removing it needs the blob's size in the reveal.

**That a short run would show scaling.** The first version of that test gave 1,198, 2,054 and 1,992 a second. Its replayers had
several threads each, and a whole drain took about as long as the test's polling interval. It measured nothing.

## What is left

A model that is retired while one of its streams is still open would give that stream `undeclared-model`, because a vote goes by the
epoch that holds the record. That is why an amendment that withdraws a model starts later than others: see [amendments.md](amendments.md).

The long form of `TestVerdictsDoNotWaitForOneFaultyChecker` fails on a starved machine. At load averages of 200 to 500, draws came 2 to 5 s
apart in epochs of 1 s, and the time to a verdict grew past a minute, in some runs before any checker had been touched. A draw waits for the
reveals of the epoch before, and every epoch gets its full number of samples, so a cluster whose round is longer than its epoch never catches up.
That is far from an hour's epoch, but it is a limit on how short one can be. The test has been left as it is.
