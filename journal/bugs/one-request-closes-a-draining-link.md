# One request closed a draining link

**Found by** an independent test of the guards.

**How it showed.** After one request under another `Host`, 55 of 70 others failed while the tap was still answering.

**Cause.** A tap [guessed from that header](../drains.md#with-no-balancer) that it had a balancer.

**Fix.** Only the operator's `--balanced` closes the port. Any rule about requests, such as a majority of them, is in a client's hands.

**Cost.** A balancer with no health checks needs the flag. Outside tests that closed a port with a made-up `Host` now give the flag too, and check the same promises. [A later rule](drain-needed-a-flag.md) made that needless.

**Test.** `TestAClientWithAnotherNameForALinkDoesNotCloseIt`.
