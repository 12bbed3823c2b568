# Resuming an unstreamed answer spent its client's quota again

**Found by** an independent test of the fixes to the engines.

**How it showed.** A gateway was killed during an unstreamed answer. The client's key was at its limit, so it got 429.

**Cause.** The tap took output as the sign that an engine had accepted a call, and an unstreamed one has none until its end.

**Fix.** The gateway tells the tap, within 50 ms of the engine's first event.

**Cost.** At most 20 more small messages a second on a connection. A call whose gateway dies before that still counts twice, since nobody knows that it was accepted.

**Test.** `TestAnUnstreamedCallMovesAsAdmittedOnlyOnceAnEngineHasAcceptedIt`, in `test/link`.
