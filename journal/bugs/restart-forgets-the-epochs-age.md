# Replicas that restarted after a slow spell took the epoch for younger than it was

**Found by** an independent test of the core, on real processes.

**How it showed.** The replicas' syncs were slow for most of an epoch, and they were then restarted in turn. The epoch was sealed late, stated a false length, and got too few samples.

**Cause.** A new process knew the epoch's age only from ledger time, which falls behind on slow disks.

**Fix.** Each bookmark notes the age, and a start goes on from that.

**Test.** `TestReplicasThatRestartAfterASlowSpellKnowTheEpochsAge`. Without the fix, an epoch of 40 s was sealed after 59.
