# An office's outage uses up the receipt window (open)

**Found by** an independent test of the clients.

**How it showed.** The only office was down for 0.6 of a window. A client that saved every half window found its receipt expired, with no proof.

**Cause.** The window is counted in sealed epochs, which go on without an office. Only an office makes proofs.

**Fix.** None has been built. The replicas need a signal on which they all agree, such as an undrawn epoch in their head reports. A note of each replica's own would block catching up.

**Test.** `TestAnOfficesOutageDoesNotUseUpTheReceiptWindow` is expected to fail.
