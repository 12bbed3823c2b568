# A flood of abandoned connections left an honest operator unconfirmed

**Found by** the flood tests, on busy cores.

**How it showed.** Under every flood at once, a handshake took 8 s at the median, and often over a probe's ten. The standing turned unconfirmed in four of six runs, on four shared cores.

**Cause.** The tap did a whole handshake for each hello, and read each body, although most of their senders had hung up long before. It accepted connections only as fast as that went, so the kernel's queue was full of dead ones.

**Fix.** A client that has gone gets no more work. The tap looks for a reset when it accepts a connection, and after each wait for a turn. It looks for any hang-up just before a handshake's costly part. Throwing dead connections away has a queue of its own. A handshake then took 3 to 4 s at the median.

Accepting live connections at full speed too was tried, and was worse: the queue moved into the process, and filled all its places.

**Cost.** Two system calls for each connection, and one for each read that had to wait. A flood of clients that stay can still [keep probes out](overload-times-out.md).

**Test.** `TestAHandshakeThatItsClientHasAbandonedCostsNoSignature`, in `core/api`, and the long tests of `test/wayout/flood_test.go`, which are unchanged.
