# One replica could carry a sighting into every later epoch

**Found by** an independent reading of the fixes.

**How it showed.** In a unit test. After one odd probe, no later period's coverage would have held.

**Cause.** A checker asks the replicas how old the new epoch is, to see whether its last sighting may belong there. It took the greatest answer.

**Fix.** It takes the second greatest, if enough have answered that two of them saw the epoch begin.

**Cost.** A liar that understates the age gains only if another replica is away and a third missed the epoch's start. The sighting then still counts in the epoch before.

**Test.** `TestOneReplicaCannotChooseAnEpochsAge`.
