# A stream that had been behind could stall with no receipt for its text

**Found by** a reading of what the [timed receipts](../probes.md) had covered, and then by a test.

**How it showed.** An unsigned stream fell behind, and then its answer waited. Its latest text had no receipt for all that time. A probe would report that as odd after 15 s, although an honest answer may wait for 30.

**Cause.** A client that is behind is spared its interim receipts, and only a later release made up for that.

**Fix.** Such a stream gets one once it is silent and its client has caught up.

**Test.** `TestAStreamThatWasSparedItsReceiptsGetsOneWhenItStalls`, in `test/link`.
