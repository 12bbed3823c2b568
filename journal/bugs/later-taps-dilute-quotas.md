# Taps that were added for a later epoch took their share at once

**Found by** an independent reading of the quotas.

**Cause.** A link's quota was divided among the taps of the latest terms, however far off those were. Announcing a second link halved the first one's.

**Fix.** The tap uses the terms of the next epoch, as it already did for the policy.

**Cost.** None.

**Test.** `TestATapThatStartsLaterTakesNoShareOfTheQuotaUntilThen`.
