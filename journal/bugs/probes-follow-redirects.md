# The operator could have checkers send requests into their own networks

**Found by** a reading of the code, and then an independent test.

**How it showed.** A link answered with redirects, and the checkers sent requests to a host, port and path of its choice.

**Cause.** Probes used an HTTP client with Go's default of following redirects.

**Fix.** Probes use the transport alone. A tap never redirects, so a redirect is an odd response, which leaves coverage unconfirmed.

**Cost.** A bypass behind a redirect is unconfirmed, where it used to be proved. Convicting on the redirect alone would convict an honest load balancer.

**Test.** `TestAProbeFollowsNoRedirect`, in `internal/checker`.
