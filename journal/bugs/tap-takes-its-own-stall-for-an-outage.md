# A short stall of the machine failed requests, with no node down

**Found by** tests on busy machines, which saw 415 of 2.75 million requests refused, and 15 of 572 in a rolling upgrade.

**How it showed.** Stopping every process four times for 1.6 s, as a busy host may, cut 289 streams and refused 59 requests. Whether that is what those two runs met cannot be told any more.

**Cause.** A tap gives up on a record that has waited 1.3 s for the replicas. It counted the time in which it had itself stood still, and gave up before it had read their answers.

**Fix.** That time does not count. The same trial then failed no request. A tap still refuses when most replicas stall for 1.3 s while it runs, as it must: it cannot tell that from their loss. With one of four being restarted, a stall of one more is enough.

**Cost.** A starved tap takes longer by the clock to refuse, when the replicas are really gone.

**Test.** `TestTimeInWhichTheTapStoodStillIsNotTakenForTheReplicasSilence`, in `core/tap/lanewriter`.
