# A successor's first state belonged to root, and its replicas could not start

**Found by** an independent test of the operator's tools.

**How it showed.** Each replica ran as an ordinary user, on a disk mounted at its data folder. Root ran `loss resume`. The replicas then logged `permission denied`, until somebody ran `chown -R`.

**Cause.** The first state was written as whoever ran the command, also into a folder that was somebody else's. `tapseal genesis` did the same.

**Fix.** Root gives the files that it has added to the folder's owner.

**Cost.** None.

**Test.** `TestAGenesisBelongsToTheOwnerOfItsFolder`, in `internal/replica`, which needs root.
