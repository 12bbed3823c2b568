# A receipt from a lost lane looks like concealment

**Found by** a review of the fix for replicas on old copies.

**How it showed.** On the fake clock, the disks of the replicas, the office, the checkers and the tap went back to before the tap's second lane. It opened another with that number, and a complaint with a true receipt from the first gave a finding of concealment.

**Cause.** A receipt names its lane by number, and nothing was left that knew the number had been used.

**Fix.** None yet. A receipt would have to name something that is drawn anew for each lane.

**Cost.** It takes restoring every disk of the inspection.

**Test.** `TestAReceiptFromALostLaneIsNoConcealment`, in `test/replicas`, which is expected to fail.
