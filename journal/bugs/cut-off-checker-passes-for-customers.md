# A checker that was cut off during a gap made its own probes pass for customers

**Found by** an independent test of recorded histories.

**How it showed.** With no customer at all, the only tap was restarted, and one checker was cut off from the replicas in that gap. The standing was compliant.

**Cause.** The checker believed in the gap for as long as it was cut off, and so probed eight times as often. A reader cuts one checker's high count down to the others'.

**Fix.** A receipt that is newer than the replicas' word ends the fast probing.

**Cost.** None.

**Test.** `TestOldNewsOfAGapDoesNotKeepProbesFast`, in `internal/checker`.
