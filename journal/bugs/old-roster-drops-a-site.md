# An old copy of the roster dropped a convicted site

**Found by** an independent test of many sites.

**How it showed.** Restarted with edition 1, the register said compliant, with the added site's violation in its own folder. A failover to the forgotten site was called concealment.

**Cause.** Editions were remembered only in memory.

**Fix.** The register keeps the roster in its data folder, and merges that at each reading.

**Cost.** An edition cannot be taken back by restoring a file. Beside a rival edition, the register is not ready, and does not start.

**Test.** `TestAnOldRosterDropsNoSiteAcrossARestartAndARivalIsReported`.
