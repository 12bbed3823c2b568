# A lying replica can stop the audit for good, even once it is turned off (open)

**Found by** reading the journal's own list of what was left.

**How it showed.** On the fake clock, one message with the Raft term 2^64-1 left three honest replicas without a leader for ever. And a liar that had Raft keep rubbish for the next seal stopped all sealing, though it was then turned off.

**Cause.** Raft believes its peers. The replicas use it only to break ties, so no evidence changes, but they cannot break a tie without it.

**Fix.** Only the first case is fixed. A peer can now raise a term by at most 2^24 between two writes, so using the terms up would take years. A liar has three more ways: rubbish in a slot, a huge term that it hands to a replica which is starting, and two valid proposals for one slot, each shown to some of the others.

We stopped there, since closing the first two leaves the third. After that, two honest replicas have cosigned one value and the third another, and the liar may hold a certificate for the first that it has shown to nobody. The third may change its mind only if it is sure that no certificate exists for its own value. That takes a view change with signed proofs, as in PBFT, which means replacing Raft. It is possible, and was not built. The ninth promise allows the stop.

**Cost.** The parties must [sign a successor accord](../../docs/operate/replicas.md#a-lying-replica), and unfinished epochs get no verdicts.

**Test.** `TestALiarCannotUseUpTheTerms`, in `internal/replica/raftkv`. `TestTheAuditGoesOnOnceALiarIsTurnedOff`, in `internal/replica`, is expected to fail.
