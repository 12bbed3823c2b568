# With no balancer, a drain cut a download that its client was reading

**Found by** an independent test of streams.

**How it showed.** Go's HTTP/2 client lost an answer of 4 MB at 2 Mbit/s, ten seconds after SIGTERM. A larger answer was cut in HTTP/1 too.

**Cause.** Such a drain [waits for no stalled reader](drain-darkens-a-link.md). It took for stalled any client that had not read all of its output within ten seconds.

**Fix.** A client is stalled only if it has taken nothing for 30 s, from its window or its socket. Ten were too few, since clients and kernels make room in large steps.

**Cost.** A client that trickles can hold a drain until `--drain`, as one with a long answer can. The link serves meanwhile. A stalled reader gets 30 s, and not 10.

**Test.** `TestADrainWithNoBalancerWaitsForAClientThatReadsItsWindowSlowly` and `TestADrainWithNoBalancerWaitsForAClientThatReadsItsSocketSlowly`.
