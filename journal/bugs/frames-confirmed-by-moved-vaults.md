# A tap committed frames that only vaults which had been moved away held

**Found by** an independent test of suspected losses.

**How it showed.** A host with the gateway and two of three vaults was cut off for a second, and both vaults were moved meanwhile. When the link returned, the tap committed what the old two had confirmed. They then exited, and up to 13 of 60 reveals were missed.

**Cause.** A gateway judges a quorum by its own accord, and nothing compared that with the tap's.

**Fix.** Each frame says how many amendments its gateway had. A confirmed frame can do without one vault, so the tap ends the connection if more than one has been displaced since.

**Cost.** A field in the protocol between gateway and tap. Two forced amendments of vaults within one write cut the answers on that connection.

**Test.** `TestAFrameIsCommittedOnlyIfEnoughOfTheVaultsThatConfirmedItRemain`, in `test/amendments`.
