# The runbook's remedy for lost data lost what had been confirmed meanwhile

**Found by** an independent test of the parties' tools.

**How it showed.** Four vaults started without their disks mounted, and went on confirming writes. Restarted on their old disks, as `status` advised, they left the newer data with five shards, and 44 of 60 reveals were missed.

**Cause.** A vault took an empty folder for its disk from then on.

**Fix.** A vault that began empty confirms no write until it has tried to rebuild a block, nor while a needed block has too few shards although most peers answer. It goes on once it can rebuild, or the lost data is audited, or somebody removes its file `shards/provisional`. The advice is now to put back one disk at a time.

**Cost.** Availability. If four of nine disks are really gone, requests are refused until that epoch is audited or the operator removes the files. Any vault on an empty folder takes writes about a second later.

**Test.** `TestPuttingBackOldDisksLosesNothingThatWasConfirmedMeanwhile` and `TestVaultsWhoseDisksAreGoneConfirmWritesAgain`, in `test/retention`.
