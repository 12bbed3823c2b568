# One epoch's lost openings kept every later challenge from its verdict

**Found by** a review of the fixes for lost openings.

**How it showed.** An epoch's openings were deleted from every replica and from the tap. Later epochs, whose openings were all there, then got no verdict, so no cheating in them would have been caught.

**Cause.** A challenge waited for its opening inside the checker's window, which holds 2,048, and an epoch usually has 3,000. Each attempt also held one of 32 fetchers for ten seconds, so a few dozen lost openings were enough to slow every other.

**Fix.** A fetch ends once every replica has failed it. Its challenges then leave the window, and only their reveals are kept. The checker asks for those openings in rotation, and takes the challenges in again when one is back.

**Cost.** After an outage of the replicas, such challenges start up to 0.2 s later. While 3,000 openings stay lost, one that is restored takes about 15 s to be noticed. If a replica hangs as well, each first fetch still waits for it. [The lost ones still get no verdict](opening-gone-from-every-replica.md).

**Test.** `TestOpeningsThatAreLostForGoodHoldUpNoLaterVerdict`, in `test/replicas`, and `TestAnOpeningIsGivenUpSoonOnlyIfEveryReplicaFails`, in `internal/ledger`.
