# One lane that stayed open stopped the pruning of all shared text, and then every link

**Found by** an independent test of the operator's storage.

**How it showed.** A tap crashed while a replica was down. The vaults filled in 35 epochs.

**Cause.** That lane's last recipe held the one floor, and every pack born since then stayed.

**Fix.** A recipe pins only the epochs from its `Needs` to its `Born`. A gateway gives it a `Born` no lower than its sources'. Two more epochs are allowed for recipes of data format 4.

**Cost.** None.

**Test.** `TestARecipeThatNeverExpiresPinsOnlyItsSources`.
