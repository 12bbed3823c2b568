# After an orderly closing, some periods got no complete dossier

**Found by** an independent test of many sites.

**How it showed.** The period began after the site's last epoch, and before the edition. The register said compliant, and every export was incomplete.

**Cause.** The exporter left the site out by its kept reading, which the verifier lacks.

**Fix.** The dossier has the site's epochs of the period, and those alone show that it had stopped.

**Cost.** The site's replicas must still run when such a period is exported.

**Test.** `TestAPeriodAfterASitesLastEpochLacksItButWarnsOfItsViolation`.
