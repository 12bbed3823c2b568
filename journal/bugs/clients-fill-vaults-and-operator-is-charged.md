# Vaults that clients had filled were charged as an outage

**Found by** an independent test that played an honest site.

**How it showed.** There was no fault. A hundred clients each asked for eight long answers, and vaults of 10 MB ended 98% full. The link then answered 429, and 54 s of an epoch of 60 s counted as unserved, with the finding `input-over-budget`. The last release gave no finding.

**Cause.** [Unserved time](../lost-time.md) is the time for which no gateway takes seeds. A gateway takes none once its vaults are fourteen fifteenths full, even if the accord has no idle work. Text that is under way can take them past that.

**Fix.** Where no capacity is declared, full vaults no longer make a gateway say so. A cheat gains nothing, since its gateway could always say that it was only nearly full, and its refused probes leave coverage unconfirmed.
The price is that disks which other files have filled are no unserved time there either, as in the last release. A gateway of that release behind a new tap is still charged.

The compute claim also put such time down to the inspection, and in epoch 1 to the nodes' start. It now says that no link could serve.

**Still open, with a declared capacity.** Thirty such clients and vaults of 3 MB gave 62 s of 110, with 503s and the same finding. The vaults went from 86% to 96% full within 4 s, probably by one renewal of the open answers, which looks only at whether they are out of space already. Idle work also uses up its own room if the epoch is long enough.
Not to charge that time would give findings of training instead. The room must be kept from clients, by asking for it before a renewal or a frame is written. That has not been tried.

**Tests.** `TestFullVaultsAreNoOutageWhereNoCapacityIsDeclared` and `TestTimeInWhichNoLinkServedIsNotPutDownToTheInspectionOrTheStart`. `TestClientsCannotUseUpTheRoomForIdleWork` is expected to fail.
