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

**What is left.** Neither long test has passed yet. On 16 cores, the one of honest challenges got all its answers for seven minutes, and was stopped there, in its last wait. Its backlog closed at about an epoch in 3 s.
