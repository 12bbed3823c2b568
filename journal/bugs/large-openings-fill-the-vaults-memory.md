# Four large bodies took every vault to 2 GiB

**Found by** an independent test of bodies of 32 MiB, before any release had them.

**How it showed.** With no fault, four such requests from one client took each of nine vaults to between 1.5 and 2.6 GiB, and were opened 28 times. Every verdict was a match.

**Cause.** A vault that was making or handing in one large opening looked quiet, so all the others took its share over. Each then copied the case to all its keepers at once, twice, and gRPC's pool kept such buffers for each thread.

**Fix.** [The entry on large bodies](../large-bodies.md#memory) has each change, and what it gained.

**Cost.** If a vault runs but reaches no tap, the others now wait a second longer for each MiB of its last opening. They still take over once a third of the time has gone.

**Test.** `TestChatsBesideTheLargestBodiesStayQuickAndMemoryBounded`.
