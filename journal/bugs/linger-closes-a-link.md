# A tap installed as the guide says still closed its link at a restart

**Cause.** [The last fix](drain-darkens-one-of-several-links.md) took `--linger` to mean that there is a balancer. But `deploy/tap.conf` and the chart give it to every tap. So with no balancer, even an accord's only link stayed closed until its longest answer ended, or its slowest reader did.

**Fix.** Only a request's `Host` closes the port. A balancer that follows `/readyz` never needed that. One that has the link's own name must now have health checks.

**What was left.** Any client could send another `Host`. That was [mended later](one-request-closes-a-draining-link.md).

**Test.** `TestATapWithNoBalancerRefusesNobodyWhileItsOldAnswersEnd/lingering`.
