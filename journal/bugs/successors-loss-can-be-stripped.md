# An exporter could leave a successor's loss out

**Found by** an independent test of many sites.

**How it showed.** With the table `[loss]` deleted from the exporter's accord, a period with a lost record verified as complete and compliant.

**Cause.** The loss is signed for the successor's identity, and so is no part of that.

**Fix.** A successor's nonce begins with a mark, which the identity covers. Without its loss, such an accord supports no claim, and a dossier of all sites is unsound. To put the predecessor in the roster would have changed a format that three clients parse, and left single sites open.

Successors that an earlier release made have no mark. So each replica's testimony now says whether its accord has a loss, and is invalid without it.

**Cost.** One bit in a testimony. Nothing can be added to a dossier that was exported before the upgrade.

**Test.** `TestADossierCannotLeaveASuccessorsLossOut`, `TestASuccessorsTestimonyIsInvalidWithoutItsLoss`.
