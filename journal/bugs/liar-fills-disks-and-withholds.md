# A lying replica could fill the others' disks, or keep a crashed one out

**Found by** reading the threat model.

**Cause.** A replica stored any blob that another sent or listed, since blobs come before their certificates. And a source that listed a blob and withheld it failed every attempt to catch up.

**Fix.** Each other replica may have a 16th of the disk in blobs that no certificate names, and as much again in those copied from it. A share that is full also starts a sweep, so that an honest replica's rival openings do not block it. A source that has failed to give what it lists three times counts as silent.

**Cost.** A liar can still take about a quarter of each disk, and as much again after each restart of its victim.

**What is left.** It can keep out a replica whose disk is lost, as it could by being dead. A tap's key can still fill the disks with records.

Two other causes of a stop stay, since no design removes them. Without most vaults nothing can be stored, so nothing can be served. And an audit that is too slow must slow the service: text cannot be kept without limit, and dropping its samples is what a cheat wants.

**Test.** `TestALiarCannotFillTheOthersDisksWithBlobs`, and `TestASourceThatWithholdsWhatItListsKeepsNoCrashedReplicaOut`.
