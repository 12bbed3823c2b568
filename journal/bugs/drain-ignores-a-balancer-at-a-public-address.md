# A drain did not wait for a balancer whose address was not private

**Found by** an independent test of the fixes to closing.

**How it showed.** With the guide's HAProxy at 198.18.0.1, an orderly restart cut httpx's downloads about 1 MB short. From 127.0.0.1 they came whole. The last release had waited for any HTTP/2 client.

**Cause.** The tap allowed for what a balancer holds only if the peer's address was private, or named by a flag.

**Fix.** It does so for any peer during a drain, or while it is known to be behind a balancer. So an idle client at a public address can now lengthen a drain, as one at a private address could.

**Test.** `TestADrainWaitsForABalancerWhoseAddressIsNotPrivate`.
