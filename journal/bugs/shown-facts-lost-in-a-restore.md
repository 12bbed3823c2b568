# A restore undid a root, a bundle, a roster or a withdrawal that had been shown

**Found by** independent tests of recovery, of the inspection and of the guards.

**How it showed.** With only the replicas restored, an epoch got a second root, and a reported bundle another hash. A site forgot its roster, so that a failover was concealment and a replaced key signed dossiers again. A withdrawn tap key got new leases while the holders of the withdrawal were late.

**Cause.** Roots were shown before any other node had them. Bundles and rosters had no spares. One copy confirmed a withdrawal, and any two inspectors let the replicas serve.

**Fix.** [One rule for all facts](../shown-once-copied.md).

**Test.** `TestNoRootOrAmendmentIsShownUntilAnOfficeOrACheckerHasItOnItsDisk`, `TestAnEpochWhoseRootWasJustShownGetsNoOther`, `TestARestoreChangesNoBundle`, `TestAWithdrawnKeyGetsNoLeaseFromRestoredReplicas` and `TestEveryKindOfFactHasASpareUnlessItIsMadeAgain`.
