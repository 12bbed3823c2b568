# One fault during slow probes left coverage unconfirmed

**Its fix was replaced, in whole or in part, by [signed connections](../probes.md).**

**Found by** an independent test of [the fix for probes that are held and dropped](held-probes-never-count.md).

**How it showed.** With a model of half a token a second, a gateway was killed once, or a tap was restarted. Two checkers then had too many broken answers, though no text had come without a receipt. Nobody is accused.

**Cause.** That fix counted every probe that failed after ten seconds, and one fault ends all that are under way. A tap that was killed also left its slow streams with no receipt.

**Fix.** Such probes count only once their waits have covered more than `gap_budget`. A link may refuse probes for so long anyway, so it gains nothing by holding them. The waits are added up until there has been none for `gap_budget` and 20 intervals of `probe`.

A stream that is over five seconds old also gets a receipt with each release, while it has had fewer than four a second. That covers every made-up probe that is old enough to matter. [A later fix](tap-crash-breaks-long-probes.md) covers fast streams, and stalled ones.

**Cost.** Such a stream grows by up to about 2 kB for each second of its age. Faults that come close together share one budget.

**Test.** `TestOneFaultDuringSlowProbesLeavesCoverageHolding`, in `test/coverage`, and `TestWaitsInVainAreAddedUpUntilALinkHasLongBeenWithoutOne`, in `internal/checker`.
