# A draining tap took probes for clients, and so missed its balancer

**Found by** a failure of `TestATapThatDrainsBehindABalancerClosesItsPortAndCostsNoCoverage` in the gate.

**How it showed.** A tap that was stopped a second after its start still took clients 20 s later, though it had a balancer.

**Cause.** [The rule that finds a balancer](drain-needed-a-flag.md) wants half of the open calls to use another name, and counted open probes among the rest. So it needed two moments without one, five seconds apart. Probes come at random.

Our first guess was a lesser cause: checkers probe a new link eight times as fast until its first receipt, which passed for clients in six runs of eight. With only that fixed, two runs of eight failed.

**Fix.** While the rate of calls under the link's name shows only probes, those that began in the drain do not count as open. Calls in a tap's first five seconds do not count towards that rate. In a model of the test's probes, failures from the rate fell from 735 in 60,000 to 2.

**Cost.** On a link with under half as many requests as probes, only calls from before the drain outweigh a stranger's. A later burst of probes, as when checkers restart, can still delay the closing of a port.

**Test.** That one, unchanged, and `TestTheFirstBurstOfProbesHidesNoBalancer`.
