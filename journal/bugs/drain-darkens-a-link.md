# One client could keep a restarting link closed for 15 minutes

**Cause.** A draining tap closed its port, and then waited for every call, even one whose client had stopped reading. It did so where clients had no other link.

**Fix.** Unless it knows of a balancer, a draining tap gives a reader only the usual 10 s, and an accord's only tap keeps its port open. That one waits for the calls that it had, and then for 5 s more, and cuts the rest, as f980cadb did. Other links were [mended later](drain-darkens-one-of-several-links.md).

On real processes, with ten short requests a second, one run each:

| | Before | After |
|---|---|---|
| Two links, and a stalled reader | Still closed after 70 s | Stopped in 7 s |
| One link, and an answer of 50 s | 424 requests failed | 7, of which 2 were cut |

**Test.** `TestAStalledReaderHoldsUpADrainOnlyBehindABalancer` and `TestATapWithNoBalancerRefusesNobodyWhileItsOldAnswersEnd`.
