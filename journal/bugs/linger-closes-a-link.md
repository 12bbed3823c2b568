# A tap installed as the guide says still closed its link at a restart

**Cause.** [The last fix](drain-darkens-one-of-several-links.md) took `--linger` to mean that there is a balancer. But `deploy/tap.conf` and the chart give it to every tap. So with no balancer, even an accord's only link stayed closed until its longest answer ended, or its slowest reader did.

**Fix.** Only a request's `Host` closes the port. A balancer that follows `/readyz` never needed that. One that has the link's own name must now have health checks.

**What is left.** Any client can send another `Host`, and so close one of several links for the rest of its drain. To go by most requests was not built: on a quiet link, probes would outvote a true balancer.

**Test.** `TestATapWithNoBalancerRefusesNobodyWhileItsOldAnswersEnd/lingering`. `TestAClientWithAnotherNameForALinkDoesNotCloseIt` shows what is left.
