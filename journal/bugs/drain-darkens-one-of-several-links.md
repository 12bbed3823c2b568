# With no balancer, a restart closed one of several links until its longest answer ended

**Cause.** A draining tap closed its port whenever the accord had another link, in case a balancer with no health checks needed that. At f980cadb the link was back after 5 s.

**Fix.** The port closes only with `--linger`, or once a request shows a balancer by its `Host`. [The options, and what is left](../drains.md#with-no-balancer).

On real processes, with two links, an answer of 50 s and ten short requests a second, 492 of 561 requests failed before. After it 66 and 10 did, in two runs on four overloaded cores. The long answer was whole each time.

**Test.** `TestATapWithNoBalancerRefusesNobodyWhileItsOldAnswersEnd`. The test that a closed port costs no coverage had demanded one with no balancer. It now sends one request through a balancer first, and checks all that it did.
