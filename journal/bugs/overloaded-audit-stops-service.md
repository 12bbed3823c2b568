# An accord with more samples than its machines can open stops the service

**Found by** an independent test of the known limits.

**How it showed.** With 3,000 samples in epochs of 2 s on four cores, three quarters of the requests were refused. Every verdict was right.

**Cause.** Replicas stop service once an epoch's openings are later than its deadline and `overdue` together, so that slowness never buys unaudited traffic.

**Fix.** `accord assemble` and `propose` refuse more than 500 samples a second, which is [what eight cores judged](../long-runs.md). That counts `max_samples`, whose default `assemble` lowers to fit.
An amendment that does not raise the rate passes, and so do `up` and a rehearsal's amendments. Slower machines can still fall behind.

To serve on is not possible within the promises. While links serve, samples come faster than they can be opened. So the backlog grows without end, or some samples are not drawn, or the links stop.
The first breaks the promise that the queue drains, and fills the vaults. The second lets a cheat choose its own number of samples, by opening them slowly, since nobody can tell that from overload.
Longer epochs during a backlog are the second in another form: a cheat would choose how few samples an hour it faces. Serving only some requests helps no more, since the number of samples does not depend on the traffic.
The test's slow vaults do exactly what a cheat would, which is to wait before they open. So any rule that passes it lets a cheat put its reveals off for free.
An epoch without traffic gets no samples, so stopping is what drains the queue.

We did remove what made it worse: [the taps' own reason to stop](slow-audit-stops-taps.md), and [work that was done many times over](overloaded-vaults-repeat-work.md).
The backlog still drains slowly. After 25 s of 3,000 requests a second, 24 nodes on four cores of a busy machine opened about a hundred samples a second, and replicas were at times too starved to answer `status`.
We looked for proofs of large draws that were abandoned and begun again, and found none. `TestAHundredThousandHonestChallengesRaiseNoAlarm` had not ended there after five minutes. It needs more cores.

An epoch that is shorter than the audit's own steps, as on a starved machine, is the same case. Up to three epochs are opened at once, which leaves some slack.

**Cost.** None.

**Test.** `TestLinksStopUntilAnOverloadedAuditHasCaughtUp`. It has the scenario of an earlier test that demanded service. It wants the link to refuse, every sample to match, and service to resume.
