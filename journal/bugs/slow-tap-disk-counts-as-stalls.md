# A tap's slow disk was counted as the operator's stalls

**Found by** an independent reading of the fixes.

**How it showed.** Under a schedule, with 30 ms for each write and sync at the tap, one answer of 100 tokens gave 36 stalls. Enough of those leave the channels claim unconfirmed.

**Cause.** A tick's text now also waits for the tap's own disk, and every late tick was a stall.

**Fix.** A late tick counts only if the replicas have not committed it.

**Cost.** A cheat that can slow a tap's disk by its frames gains a bit a tick. Load on a tap is uncounted anyway, and carries far more.

**Test.** `TestUnderAScheduleATickThatWaitsOnlyForTheTapsDiskIsNoStall`, in which slow replicas still count.
