# Behind a balancer with no health checks, a drain cut answers by default

**Found by** a review of the tests that [the fix for another `Host`](one-request-closes-a-draining-link.md) had changed.

**How it showed.** Three tests passed only with `--balanced`. Without it the balancer kept sending requests, which were cut when the tap left.

**Cause.** We had held that any rule about requests is in a client's hands. But a client can only add requests. It cannot hide those of others, and only they are harmed by a closed port.

| Option | Why not |
|---|---|
| Refuse only the addresses that use another name | Without privileges a socket can drop a SYN or reset after accepting. A balancer needs a refusal |
| Redirect such requests to the same URL | Many clients follow no redirect of a POST |
| Go by the certificate's names | Cleartext links have none |

**Fix.** The port closes if calls that would be cut use another name for five seconds, and calls under the link's own name are no more than the probes explain. A site's only link never closes. `--balanced` still forces it.

An independent test broke the first version in three ways. One stream closed a link with 20 customers' streams open, so half of the open calls must now use another name. A proxy that replaces every `Host` passed for a balancer, so the tap must have seen its own name lately. And a burst under that name was remembered for 100 probes, which is now 12.

**Cost.** A stranger with as many open calls as all others can close a draining link that has under half as many new requests as probes. No rule can tell that from a balancer, since the tap sees the same requests. A link with both kinds of client needs the flag. To keep the tap within its lines, its writers no longer read ahead, which we did not measure.

**Test.** `TestATapThatDrainsBehindABalancerClosesItsPortAndCostsNoCoverage` and `TestEveryNodeRestartsBehindHAProxyAndNoRequestFails` as they first were, `TestOneStreamUnderAnotherNameDoesNotCloseALinkWithOthersOpen` and `TestNoTrafficUnderAnotherNameClosesALinkThatHasClientsOfItsOwn`.
