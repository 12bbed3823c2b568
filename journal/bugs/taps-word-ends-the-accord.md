# One false reminder from a tap's key ended the accord

**Found by** an independent reading of the limits.

**How it showed.** Before a tap's first lane, or after the replicas restarted without it, its key said "lane 99". The replicas stopped for good, and every link answered 503.

**Cause.** Nothing proves how far a lane was committed, and the replicas took the tap's word as if something did.

**Fix.** Only what a majority has signed stops them: see [reminders](../reminders.md). The bare word gives the finding `records-lost` about that link, which leaves coverage unconfirmed. The tap goes on in a lane with a higher number than any that it remembers.

**Cost.** Replicas that really are on copies from within the open epoch now go on, and the lost receipts read `missing`. Stopping never brought those records back. The script for [old copies](replicas-on-old-copies.md) wants a stop in that case, with `DISK=recent`, and no longer gets one. Its copy has [a further variant](../old-bugs-scripts.md#what-does-not-hold), which lets only answers from after the copies be missing, and wants the finding for each link, an unconfirmed standing, and no accusation after a complaint.

**Why the word needs no proof.** Replicas could sign each acknowledgement, and the tap could show those. That would take nothing from a thief, who can leave the same link unconfirmed by claiming a lane and falling silent. And a tap that had lost its last signatures could no longer report a true loss, which would then pass. For the same reason, [one checker's word](../lone-bypass-report.md) counts.

**Test.** `TestATapsWordAloneEndsNoAccordAndGivesNoFinding` and `TestRecordsThatOnlyATapRemembersGiveAFindingAndANewLane`, in `test/replicas`.
