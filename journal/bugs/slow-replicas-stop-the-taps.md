# Slow replicas stopped the taps for good, and got more work

**Found by** the soak and the test of upgrades, on a host that was over twice as slow as usual.

**How it showed.** For five minutes after the last fault the taps were never all ready, and said "no published seal covers the last 14s", although 44 epochs were sealed in that time. A replica's syncs took 77 ms on average.

**Cause.** A tap allowed 2 s for a status and a seal together, and threw both away if they took longer. So once a reading took over a second, it never saw a seal again. Every node likewise allowed 1 s for hearing which epoch was open.

Slowness also made work. Counting the calls of an idle cluster that had a quarter of a core showed:

| Calls a second | With a whole core | Before | After |
|---|---|---|---|
| Checks of the replicas by the checkers | under 8 | 92 | 4 |
| Vaults asking a tap for its status | 56 | 167 | 96 |
| Handshakes at the taps | under 8 | 16 | 4 |

And every replica proposed any slot that took over a second: 322 calls for endorsements and ballots in place of 117.

**Fix.** A tap's calls outlast the check that began them, and are dated by their start: at first, one that failed during a pause passed for a check after it. A node's calls share one check of each server. Retries, and gossip while the ledger is silent, come ever less often. Replicas wait for a proposer for twelve of their own calls to a majority, which no liar can slow.

My first guess was that the rival proposers were the whole cause. Removing all that extra work did not raise the rate of a starved cluster: with under 60% of the processor time that it takes when idle, it seals about one epoch in six, before and after. Its 24 processes' regular polls take nearly all of that. It recovers within seconds of getting more. So the test of upgrades now runs two such clusters on its four cores, and not three.

**Cost.** After a long outage, a node notices its end up to 0.4 s later, and a missed amendment up to 5 s later. Among slow replicas, a dead proposer is replaced after up to 6 s, in place of 1.

**Test.** `TestATapFollowsTheSealsThoughEachReadingIsSlow`, `TestSlowReplicasLeaveEachSlotToOneProposer` and `TestAClientAddsLittleWorkForReplicasThatAreSlowOrFailing`, in `test/replicas`.
