# Rotating the retention key overlooked a retiring gateway, and deleted the key that it used

**Found by** independent tests of the vaults, and of the parties' tools.

**How it showed.** A gateway was retired from a later epoch, and left running. All three steps passed, and left its key file alone. The tap then fell back on it for a moment.
After the vaults' last restart nobody could decrypt what it had stored, and 31 of 50 reveals were missed.

**Cause.** The steps changed the files of the accord's current nodes, and asked only those. Taps keep a retiring gateway as their last resort.

**Fix.** Every step covers every node that is still admitted. `drop` refuses while a retiring gateway has the old key, or does not answer.

**Cost.** A retiring gateway that is down keeps `drop` waiting until its retirement is done.

**Test.** `TestTheOldKeyIsNotDroppedWhileARetiringGatewayEncryptsWithIt`, in `test/retention`.
