# Replicas that were wiped in turn forgot the open epoch's age

**Found by** an independent check of recorded histories.

**How it showed.** Three replicas got empty disks, one at a time, within an epoch of 20 s. It lasted 33 s, got the samples for 20, served past its limit, and gave no finding.

**Cause.** A replica dated the last seal by when it saved it, also when it was only copying it.

**Fix.** The replicas' watches say in ledger time from when each had that epoch open. A replica takes the second earliest, if that is well before its own date.

**Cost.** None.

**Test.** `TestReplicasThatAreWipedInTurnKnowTheEpochsAge`, in `test/replicas`.
