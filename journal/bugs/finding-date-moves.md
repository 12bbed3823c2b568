# A finding's date can move after it was listed (open)

**Found by** the soak.

**How it showed.** An outage's date became 419 ms earlier after two replicas restarted. Near a seal its epoch can change too, so a report that is made again can differ.

**Cause.** A finding is listed once two replicas have measured it, and has the second earliest of their dates. A third measurement can be earlier.

**Fix.** None is possible while each reader derives findings for itself. One of the first two replicas may be lying, and then the first date is whatever it chose. If that date were final, a liar could put concealment in any later period. So later measurements must be able to correct it. Waiting for three does not help: the fourth still moves the median, and a dead replica and a liar would hide the finding.

The replicas could agree on each date by Raft. That was not tried: it is a new protocol, and one liar can stall it. The worst effect [is fixed](finding-leaves-its-period.md).

**Cost.** None.

**Test.** `TestAFindingKeepsTheDateWithWhichItWasListed`, in `standing`, which is expected to fail.
