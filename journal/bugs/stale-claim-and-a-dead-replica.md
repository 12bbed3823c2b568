# A replaced key's claim on one replica kept a tap from its lane while another was down

**Found by** an independent test of the history, as a lead.

**How it showed.** A claim had reached one replica before the tap's key was replaced. With another replica down, the tap opened no lane.

**Cause.** The tap gives up a lane's number once two replicas hold a rival claim. [A replaced key's claim](rival-claim-by-a-replaced-key.md) never spreads to a second, and the two that took the new one were no majority.

**Fix.** It also goes on to the next number if one replica holds a rival, and no majority has taken its claim for ten seconds.

**Cost.** That leaves an empty lane, which counts as a restart. While a replica is down, a liar can cause one every ten seconds.

**Test.** `TestAClaimThatCannotSpreadKeepsNoTapFromItsLaneWhileAReplicaIsDown`, in `internal/replica`.
