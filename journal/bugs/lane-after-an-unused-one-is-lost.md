# A restore lost the records of a lane that followed an unused one

**Found by** an independent test of restores, on real processes.

**How it showed.** A tap crashed just after claiming a lane, and served on the next. The replicas were then restored. In three runs of six all 40 answers read `missing`, and in the others a false `records-lost` finding stayed.

**Cause.** Replicas take a tap's claims only in order, and a tap keeps only those of lanes that it opened. They passed over the later lane, and stopped waiting for the tap.

**Fix.** They go on waiting, and tell the tap to leave its lane. It claims the unused numbers again, and then hands the lane back.

**Cost.** A quarter of a second for each unused lane.

**Test.** `TestRestoredReplicasTakeBackALaneThatFollowsUnusedOnes`.
