# After an outage of the replicas, a vault waited a whole deadline at one bad tap

**Found by** an independent test of suspected losses.

**How it showed.** The replicas were down for 50 s after a draw. Then three taps of four lost large packets, and 5 to 8 of 40 reveals were missed.

**Cause.** Every failure to hand in openings doubled the timeout, even when no tap had been sent any. The vault then waited that long at a bad tap, while its polls at the good one ran the deadline.

**Fix.** Only a call that timed out doubles it, and a vault turns to another tap if one rejects its openings. A vault that holds an opening [never gives it up](deadline-runs-without-vaults.md), so no timeout can make a miss.

**Cost.** None.

**Test.** `TestOnlyATapThatWasSentOpeningsIsCalledSlow` covers the timeout, and `TestSilenceAloneIsMissedOnlyAfterADay` the miss.
