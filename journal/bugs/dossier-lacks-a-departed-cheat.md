# A complete dossier lacked a departed site that still cheated

**Found by** an independent test of many sites.

**How it showed.** An honest export, from a folder without the register's data, was complete and compliant.

**Cause.** Export chose the sites before it had read any.

**Fix.** It asks every site, and the dossier's reader chooses by the same rule as the register. If a site no longer answers, the dossier says whether the register has it in the period.

**Cost.** An exporter who is hostile can still leave out a site that the roster says had left before the period.

**Test.** `TestASiteThatHasLeftAndCheatsIsShownByEveryReader` and `TestADossierDoesNotPassWithoutALostSiteThatServedAfterLeaving`.
