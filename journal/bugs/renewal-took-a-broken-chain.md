# A renewal dropped a working certificate for a broken chain

**Found by** an independent test of a deployed site.

**How it showed.** Clients failed after cert.pem was given for fullchain.pem, or with an expired issuer.

**Cause.** Only the leaf was checked.

**Fix.** A renewal refuses an expired issuer, and a lone leaf where the old chain needed an issuer.

**Cost.** Moving to an authority that needs no chain takes a restart.

**Test.** `TestARenewalMayNotLoseItsIssuerOrBringAnExpiredOne`.
