# One ailing source, or a backlog, kept a replica from starting

**Found by** an independent test of the replicas.

**How it showed.** A replica that could not dial kept a restarted one out, although a dead one would not have. So did 330 epochs without verdicts, on slow disks.

**Cause.** Every replica that answered had to be a source. Each open slot was closed with a sync of its own, and all had to fit in 20 s.

**Fix.** A source that has failed three attempts is passed over as if silent. Slots are closed 1,024 to a call, with one sync. Likewise, a complaint that keeps failing no longer holds up the others.

It came back in another form: a start synced each of its files in turn, and a backlog leaves one for each epoch. With 408 files and syncs of 0.3 s, the long test failed. Many files are now synced side by side.

**Cost.** None.

**Test.** `TestASourceThatAnswersAndCannotHelpKeepsNoReplicaOut` and `TestAReplicaStartsOnSlowDisksWhateverTheBacklog`.
