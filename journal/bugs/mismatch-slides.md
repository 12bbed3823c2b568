# Later faults moved a period's mismatches out of it

**Found by** an independent test of what inspectors are told.

**How it showed.** A period was not compliant. Afterwards a link was down while the replicas had short stalls. The same dates then had other epochs, and were compliant.

**Cause.** Periods are counted back from the present. During a gap, each stretch got the upper median of the replicas' lengths, so a stall that they placed differently counted twice. Any outage that wall clocks timed wrongly moved the past in the same way.

**Fix.** Gaps use the median of running totals, which cannot drift. And a period that lies before an outage also has whatever the replicas' clocks dated within it at the time, so a later error can only add epochs.

**Cost.** If most replicas' clocks were wrong before an outage, or jump at one, periods before it gain epochs. If an end moves by more than an epoch they are at best unconfirmed, since good epochs could dilute bad ones. The test of wrong clocks allows that now, and still demands the same judgement of every other period.

**Test.** `TestNoLaterFaultMovesAMismatchOutOfItsPeriod`, in `standing`.
