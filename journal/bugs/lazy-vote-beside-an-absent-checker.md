# A checker could skip its replays while another was down

**Found by** a reading of the limits.

**How it showed.** One true vote and one without a replay made a verdict of match, and nobody was named.

**Cause.** It takes [two checkers' tags](../lazy-checkers.md) to name the third, and the verdict did not wait for them.

**Fix.** Two votes for a match end a challenge only if their tags agree. Otherwise it waits for the third vote, which ends it and names the lazy checker. Old verdicts have their certificates, and stay.

A liar can now hold up verdicts by false tags while another checker is down. It could do that before, by not voting. Links serve meanwhile, until the replicas' disks are full, and a new third checker ends the wait: `TestALazyCheckerBesideAnAbsentOneDelaysOnlyTheVerdicts`.

**What is left.** Work that a checker need not do cannot be proved by a secret result. A count of tokens needs no model, and [an embedding's every number](guessable-trace-of-vectors.md) is in its answer. Keeping the answer from the checkers would close that, but they could then not tell a false answer from a bad opening, which accuses a tap and not the operator. The other two checkers' replays still decide every verdict. A trace of the real inputs with a salted change would double an honest checker's work, and a lazy one would save as much as now. An opening in two steps, with the answer only after a signed result, is not built. So this is a known issue.

**Test.** `TestAVoteWithoutAReplayMakesNoVerdictWhileACheckerIsDown`, in `internal/replica/rules`.
