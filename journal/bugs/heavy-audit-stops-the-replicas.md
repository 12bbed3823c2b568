# Under a heavy audit the replicas stopped answering

**Found by** the two long tests of the headline claims, which draw 1,500 samples a second.

**How it showed.** With no fault, `tapseal epochs` gave `no replica can answer`. Replicas logged `cannot save this replica's facts on a majority`.

**Cause.** Overload fed on itself. The replicas' stacks showed three parts.

- Every reading and slot first copies facts. Each page of that waited for the lock under which the checkers' batches, of up to 1,024 votes, were verified. It did so even if it had no new vote. A shared copy has 3 s.
- Calls that copied from one replica each walked all its pages, and a slow one set the shared cursor back.
- A caller checked on a slow call with `Status`, which itself waited for a copy. So a busy replica looked cut off. Each call was repeated on all four, and given up after 10 s.

**Fix.** Checkers queue behind each other, and hold the lock for 32 votes at a time. A page with no new vote takes no turn, and a cursor only advances.
The check asks only whether a majority answers the replica. On starved cores even that took over 0.4 s, so a late pass now keeps a call from being given up.

We first suspected the count of votes, which grows with the backlog. It took 7% of a replica's time, and signatures 15% to 33%. Nothing was dear: the work waited in the wrong order.

**Cost.** A replica that is in touch but cannot copy is passed over when its call fails, after up to 3 s, and not after 0.8 s.

**Test.** `TestReplicasAnswerWhileVotesComeFasterThanTheyCanBeSaved` makes each vote take 5 ms on the fake clock. Before, it got `no replica can answer`. Now its slowest answer takes about 0.6 s.
`TestACallIsNotGivenUpWhileEveryReplicaIsMerelySlow` has the late checks.

**The backlog still closed slowly,** at about an epoch in 3 s, with idle cores. We took that for a queue that was draining. But probes give every epoch its 3,000 samples, so the load never ends. Profiles and the code showed that being behind made more work:

- An endorser verified every vote and reveal of a bundle again. The memory of signatures holds 16,384, or little more than one such epoch, so this doubled the signatures just when there was a backlog. It now skips those that its store has, byte for byte (`TestAnEndorserVerifiesExactlyThoseVotesOfABundleThatItLacks`).
- Taps ask for the verdicts of every open epoch, and each answer decoded all its votes. They now come from the running count.
- Proofs beyond 100,000 are made again for each reader, under the lock that the oldest epoch's also needed. Kept ones now need no lock.
- A second tap's reveals were verified although they could go into no batch.

The cores were idle because `tapseal up` gave each replica two threads of 16, and a replica verifies votes on half of its own. It now gives four.

**What is left.** Neither long test has passed since. At a quarter of its rate, the drill kept four shared cores 98% busy, and settled about half as many epochs as it sealed. So the cores are no longer idle, but the tests probably need about 30 of them.
