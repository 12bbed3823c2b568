# Replicas that restarted in turn understated gaps and missed delays

**Found by** reading the journal's own list of what was left.

**How it showed.** On the fake clock, the replicas were restarted one at a time, as in an upgrade. A gap of over 6 s was reported as 2.3 s. Two gaps that together were over the budget gave no finding. Nor did a draw that was twice as late as the policy allows.

**Cause.** Each replica kept its running counts in memory. Several that restarted in turn also reported short silences one after another, which passed for the tap's being heard again.

**Fix.** A replica saves its counts about once a second while a gap or a wait goes on, and adds them once it has caught up. It leaves out what it might yet have taken back. The tap of a fenced lane counts as heard only while it is also calling.

**What is left.** A replica charges nobody for the seconds in which it was down, and one that has lost its disk counts from zero. It cannot take over another's count, since one liar would then have the two signatures that a finding needs. Coverage's own figures come from the watches, which every replica copies.

**Cost.** One more small entry a second in the file of facts, during a wait. Earlier builds ignore it.

**Test.** `TestGapsAddUpAcrossRestartsOfTheReplicas` and `TestADelayIsReportedThoughTheReplicasKeepRestarting`, in `test/restarts`.
