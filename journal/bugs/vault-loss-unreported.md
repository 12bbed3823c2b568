# Vaults said that all was well after confirmed text was gone

**Found by** reading the code, and shown by an independent test of the known bugs.

**How it showed.** The gateways crashed and four vaults came back on old copies, or all nine came back empty. `status` said that three more could be lost, and then 13 to 21 reveals were missed.

**Cause.** Only an end mark on some vault's disk proved that a segment had been confirmed.

**Fix.** Each frame brings the tap a note of how far the vaults have confirmed that connection's streams: its extents. The tap keeps the latest, and the last before any vault's stream broke.
Vaults ask every tap each second, and repair treats an extent like an end mark. They save the extents, and pass on those that a restarted tap has forgotten.
Gateways save theirs too, for when a tap restarts as every vault comes back empty. A hedged segment whose original has failed now gets an end mark for the blocks before its twin.

**Cost.** About 80 bytes on each frame from a gateway, a call a second from each vault to each tap, a small file `committed` in a vault's folder, and one called `extents` in a gateway's, which it syncs once a second. The tap gains about 120 lines. It reads no note, and sends none outward.

**Test.** `TestALossIsReportedThoughNoEndMarkProvesIt`, in `test/retention`, and `TestSimulationWithTheTapsWord`, in `internal/operator/vault`. `TestAnOriginalThatFailsGetsAnEndMarkForWhatItConfirmed`, in `internal/operator/retention`.
