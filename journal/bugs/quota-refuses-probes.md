# Clients that kept a link at its quota left coverage unconfirmed

**Found by** a reading of the limits.

**How it showed.** Clients sent far more than the declared volume allows. The tap refused most requests, probes among them, and the standing said that probes were failing. Nobody is accused.

**Cause.** A probe is an ordinary request, so that nobody can pick it out.

**Fix.** A 429 counts as a test of the link as often as the tap's signed heads say that it refused requests, and only while it also admits some. Probes try again as libraries do, with the same header, so a bypass that serves only retries serves them too.

Letting probes past the quota, or sharing it among addresses, would be unsafe: probes would always get through, while the operator served its refused customers around the tap.

**Cost.** An operator can flood its own tap, and fewer probes then get answers, [down to a limit](refusals-alone-proved-coverage.md). Refused probes send three requests on average.

**Test.** `TestClientsThatKeepALinkAtItsQuotaLeaveCoverageHolding`, in `test/standing`. `TestATapThatOnlyRefusesProvesNoCoverage`, `TestABypassCannotServeOnlyRetries` and `TestRefusalsThatTheTapDoesNotBearOutAreFailures`, in `test/coverage`.
