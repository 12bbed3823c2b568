# A flood with the vaults' keys put off their missed reveals

**Found by** a review of the tests that [the rule on giving up](deadline-runs-without-vaults.md) had changed. One had been eased to allow this.

**How it showed.** Vaults withheld their openings, while other processes with their keys flooded the tap. Misses came after 13 to 17 s, where the deadline was 3 s.

**Cause.** A miss waits for a vault to say that it gives up. All of a key's connections shared one quota, so the flood kept the vault from fetching the draw, and from being heard.

**Fix.** Each connection from a vault to a tap has a small reserve, which it may use even while its key's quota is used up. The reserve starts empty, so connecting again gains nothing. The test is as it was.
A vault that never gives up can still put off its verdicts, at the price of its service.

**Cost.** A vault's sixteen connections can together make 512 more calls and send 4 MiB more a second, and tie up 20 MiB more of a tap's memory.

**Test.** `TestAFloodNeitherPutsOffAMissNorStarvesTheClients`, a long test in `test/wayout`, and `TestAVaultIsHeardWhileAnotherProcessUsesUpItsQuota`.
