# A draining tap missed its balancer once the probes had changed

**Found by** an independent test of streams.

**How it showed.** Behind HAProxy with no health checks, SIGTERM cut about 38 of 260 streams, if an amendment had made probes more frequent, or if the checkers were down.

**Cause.** [The rule that finds a balancer](drain-needed-a-flag.md) read the rate of probes only when the tap started. And without recent probes, it took the balancer for a proxy that replaces `Host`.

**Fix.** It reads the rate in force. Three calls under the link's own name, at any time, show that no proxy replaces it.

**Cost.** Behind such a proxy, a tap that was called three times without it closes its port in a drain. A tap that no checker has yet reached still needs `--balanced`.

**Test.** `TestADrainingTapKnowsItsBalancerThoughTheProbesHaveChanged`.
