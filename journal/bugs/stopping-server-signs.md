# A stopping tap signed a handshake whose socket it had closed

**Found by** the gate, under the race detector.

**How it showed.** A test counted two signatures for one client, about once in 150 runs.

**Cause.** A closed socket cannot be asked whether its client has left, which was read as no.

**Fix.** The handshake also ends if its context has.

**Cost.** None.

**Test.** `TestAHandshakeThatItsClientHasAbandonedCostsNoSignature`, unchanged, then passed 1,200 times.
