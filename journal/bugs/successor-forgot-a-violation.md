# A successor accord forgot a proven violation

**Found by** a review of the design, and then an independent test of several sites.

**How it showed.** After `loss resume`, `not-compliant` became `unconfirmed`, and `loss declare` had warned of nothing.

**Cause.** The signed loss named only an epoch and a root, and the office's folder was set aside.

**Fix.** `loss declare` counts the violations that the console has kept, and those of earlier losses. Both parties sign the count, and the whole life stays `not-compliant`. A first form also convicted every period that began before the successor, even a day in 2020. Those are now unconfirmed, and give the count. Cases and notes still go with the ledger, and the vaults' old folders must be deleted by hand.

**Cost.** A loss with violations has one more signed field. An office could sign a false count, but the operator sees it first, and can refuse.

**Test.** `TestASuccessorInheritsProvenViolations`, `TestALossSignsItsViolations`.
