# An office that had never moved exited for good when its proxy got a new address

**Found by** an independent test of [an earlier fix](moved-office-runs-on.md).

**How it showed.** A console began on loopback, went behind a proxy, and then behind another. The office exited with 3, as if it had moved.

**Cause.** Loopback was excused as an old host only while it was the only one. Every host has it.

**Fix.** It never counts as a host that the office has left, unless the office was given the accord that still names it.

**Cost.** None.

**Test.** `TestAMovedOfficeDoesNotStartOnItsOldHost`, in `core/daemon`.
