# One client could crowd out everybody's complaints

**Found by** a reading of the threat model.

**How it showed.** One address may send 500 requests a second, and all together 100 complaints. Four addresses could likewise take all the proofs.

**Cause.** Each allowance went to whoever came first.

**Fix.** Half of each bucket is kept for addresses that ask for no more than a 1,024th of its rate. Addresses share 1,024 places, so the modest ones cannot empty it for long.

**Cost.** A caller who shares a flooder's address or place is still refused with it.

**Test.** `TestAFloodFromManyAddressesLeavesRoomForAModestCaller`, in `internal/office/console`.
