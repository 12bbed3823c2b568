# Overloaded vaults repeated each other's work

**Found by** our own runs of [an overloaded accord](overloaded-audit-stops-service.md).

**How it showed.** Minutes after the load had ended, the backlog had hardly shrunk. Each of nine vaults had handed in about 8,000 openings and had 17,000 waiting, for 48,000 samples in all, of which half were revealed.

**Cause.** A vault takes over the shares of peers that hand in nothing. When the taps or the processors are the bottleneck, that is every peer.

**Fix.** A vault takes over nothing while it is late with its own first attempts, or cannot hand in what it has. In a second run, when about as many were revealed, the four that we looked at had each handed in about 4,000. That is one run each way, on a busy machine.

**Cost.** A dead vault's shares can wait a step longer. Samples that have failed once do not hold a vault back, so a loss is given up as soon as before.

**Test.** `TestVaultsThatCannotDeliverDoNotAllOpenEverySample`.
