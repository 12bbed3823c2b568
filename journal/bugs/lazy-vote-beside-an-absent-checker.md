# A checker could skip its replays while another was down

**Found by** a reading of the limits.

**How it showed.** One true vote and one without a replay made a verdict of match, and nobody was named.

**Cause.** It takes [two checkers' tags](../lazy-checkers.md) to name the third, and the verdict did not wait for them.

**Fix.** Two votes for a match end a challenge only if their tags agree. Otherwise it waits for the third vote, which ends it and names the lazy checker. Old verdicts have their certificates, and stay.

A liar can now hold up verdicts by false tags while another checker is down. It could do that before, by not voting. Links serve meanwhile, until the replicas' disks are full, and a new third checker ends the wait: `TestALazyCheckerBesideAnAbsentOneDelaysOnlyTheVerdicts`.

**What is left.** [Some embeddings and scores](../traces-of-numbers.md#what-is-left).

**Test.** `TestAVoteWithoutAReplayMakesNoVerdictWhileACheckerIsDown`, in `internal/replica/rules`.
