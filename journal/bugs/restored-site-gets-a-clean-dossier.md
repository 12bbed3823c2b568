# A site that was restored from a backup got a clean dossier

**Found by** an independent test of many sites.

**How it showed.** The register held a violation and another root for epoch 2. `export`, from the same folder, signed a complete and compliant dossier.

**Cause.** Export replaced the kept checkpoint without comparing it.

**Fix.** A site's part must have the kept roots, epochs and violations. Otherwise it is left out, unless it shows a violation itself, and the dossier says that the office has seen one.

**Cost.** If the kept reading ends before the period, export first reads the epochs between.

**Test.** `TestARestoredSiteGetsNoCleanDossierAndKeepsItsViolation`.
