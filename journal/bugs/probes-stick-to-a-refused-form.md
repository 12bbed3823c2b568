# A link that refused one form of request kept probes from all the others

**Found by** an independent attack on the fixes to probes.

**How it showed.** A front end refused all but streamed chat. The tap was then killed, and streamed chat was bypassed. No probe tried it.

**Cause.** After a failure, a checker repeats that form until it gets a receipt.

**Fix.** Each repeat comes with a probe of a random form, which only looks for a bypass. In a gap every form is random.

**Cost.** A failing link gets twice the probes.

**Test.** `TestProbesOfAFailingLinkStillTakeEveryForm`, in `test/coverage`.
