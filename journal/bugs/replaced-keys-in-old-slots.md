# Replaced replica keys could fix new timesheets, and add dates

**Found by** reading the rule that lets a certificate of time be saved after its slot is decided. It needs one lying replica that has collected enough of the others' replaced keys to make a majority of some old epoch.

**Cause.** A certificate verifies under the keys of the epoch that it names. A backlog names only its first epoch, so one forged for an old slot could reach into the present, and honest replicas would cosign its timesheets unchecked. A certificate of dates may likewise name any old epoch, and brings its findings with it.

**Fix.** A replica saves a backlog only if its keys are in force in its last epoch. A date that bears a replaced key is taken only from two replicas, by readers and by a replica that is past its slot.

**Test.** `TestReplacedKeysAddNothingToADecidedSlotOfTime`.
