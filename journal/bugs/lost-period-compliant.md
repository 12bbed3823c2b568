# After a declared loss, the lost period was called compliant

**Found by** an independent test of the parties' tools.

**How it showed.** An operator was caught, the replicas lost their disks, and the parties signed a successor. The last 24 hours were then compliant.

**Cause.** A period's start was moved up to the first watch, as if nothing had come before. That is right only for a first accord.

**Fix.** No claim holds for a period that begins before a successor's first watch. The reason names the loss, and the date from which the successor can be judged alone.

**Cost.** A successor's whole life is never compliant, as after any long outage.

**Test.** `TestNothingHoldsForAPeriodThatReachesBackIntoALostAccord`, in `standing`.
