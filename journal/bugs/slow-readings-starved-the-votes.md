# Slow readings starved the votes

**Found by** a profile of the test of a hundred thousand honest challenges, at a fifth of its load on three cores.

**How it showed.** Reveals had reached epoch 37, and verdicts only epoch 9. Admitting votes took under 3% of the processors. Each checker's queue of unsent votes was full, and stood still for half a minute at a time.

**Cause.** [The fix for readings that waited behind votes](readings-wait-behind-votes.md) has a replica make a reading after each 50 ms of votes. On a starved machine 32 votes can take that long, and a reading takes seconds. Nothing holds the reveals back in that way, so the backlog grew.

**Fix.** Votes get half as long as the last such reading took, if that is more than 50 ms. So they have about a third of the time whatever slows the readings, and a lag that they cause themselves still shrinks.

| | Before | Now |
|---|---|---|
| On the fake clock, with 400 ms for each call between replicas: judged, of about 580 reveals, in three runs | 182 to 320 | All |
| The slowest answer in the earlier bug's test, which allows 3 s | 0.003 to 0.16 s, in that entry's nine runs | 0.003 to 0.6 s, in eight |

On real processes, a checker had cast 1,148 votes after 80 s, and 7,020 with no such readings at all. Those are single runs on a machine whose load varied, so they only pointed to the cause.

With the fix, that test passed at a fifth of its load, on three shared cores, in one run of 304 s: all 66,205 challenges matched. It has not run at full size.

**A wrong guess.** With 150 ms for each call, the old code nearly kept up, and the test showed nothing.

**Test.** `TestSlowReadingsDoNotStarveTheVotes`.
It failed without the fix, with 193 of 574 judged.
