# A probe waited ten minutes on an old connection to a closed link

**Found by** the long tests, in `TestADossierOfASitesLastDaysShowsThatItLeftInGoodOrder`.

**How it showed.** A firewall dropped a closing site's packets, and its last period stayed unconfirmed: "probes are still waiting". If the site stopped meanwhile, that was for good.

**Cause.** A regression. A probe gives up after ten seconds only if it has no connection, and [one that is used again](../probes-as-customers.md) counted as made.

**Fix.** It also gives up if the link's machine has not acknowledged the request by then.

**Cost.** A front can shake off a probe on an old connection by withholding that, as it can by holding up a new one. The probe then counts as failed. Only Linux tells.

**Test.** That test, and `TestAProbeOnAnOldConnectionWaitsForASlowLinkButNotForOneThatDropsItsPackets`, in `internal/checker`.
