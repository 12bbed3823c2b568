# Three restored replicas lost what they served without the fourth

**Found by** the review that found [the end of the accord](late-fourth-replica-ends-the-accord.md) in the same wait. No release had it.

**How it showed.** Every node but one replica was restored, and the three served. A tap opened its next lane, or went on in its last. The fourth then brought seals that had used or closed that lane. The answers of the wait were in no epoch, and gave `records-lost`.

**Cause.** The three took records in lanes of which the fourth could know more.

**Fix.** They take records only in [a lane with a dated number](../dated-lanes.md), claimed since they started.

**Test.** `TestThreeRestoredReplicasTakeBackTheSealsOfALateFourth` now requires every answer of the wait to be sealed. Six of its eleven cases failed without the fix.
