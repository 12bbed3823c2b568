# Clients that keep a link at its quota leave coverage unconfirmed (open)

**Found by** a reading of the limits.

**How it showed.** Clients sent far more than the declared volume allows. The tap refused most requests, probes among them, and the standing said that probes were failing. Nobody is accused.

**Cause.** A probe is an ordinary request, so that nobody can pick it out.

**Fix.** None is safe. If taps let probes past the quota, an operator could pick them out: it would keep its tap at the quota, and serve around it whatever the tap refused. If refusals by quota were excused, an operator could refuse probes at will. Neither a refusal that the tap signs nor a probe that tries again would help, since the operator can fill the quota itself. It can then pass every first try to the tap, and serve around it the retries that customers' libraries mark as such. The checkers see the same as under a true flood.

Sharing the quota among clients' addresses is no safer. Probes come seldom, so they would always get through, while the operator served its heavy customers around the tap. Coverage would then hold.

Two checkers that get no answers really cannot see a bypass, so the doubt is true. The parties can declare a larger volume.

**Cost.** None.

**Test.** `TestClientsThatKeepALinkAtItsQuotaLeaveCoverageHolding`, in `test/standing`, which is expected to fail.
