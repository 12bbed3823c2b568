# A lying replica can stop the audit for good, even once it is turned off (open)

**Found by** reading the journal's own list of what was left.

**How it showed.** On the fake clock, one message with the Raft term 2^64-1 left three honest replicas without a leader for ever. And a liar that had Raft keep rubbish for the next seal stopped all sealing, though it was then turned off.

**Cause.** Raft believes its peers. The replicas use it only to break ties, so no evidence changes, but they cannot break a tie without it.

**Fix.** Three ways are closed.

- A peer can raise a running store's term by at most 2^24 between two writes, so using the terms up would take years.
- A starting store believes no answer whose term is that far beyond the second highest.
- What no majority endorsed is passed over, and the proposer uses the slot's next key. Nothing is overwritten, so two honest proposers still agree. A proposer first copies a majority's facts, so that it cannot mistake a replica's new key for rubbish.

**What is left.** A liar can still do these things, of which only the first has a test.

1. Get two valid proposals endorsed for one slot, and show each to some of the others.
2. As leader, or as the source of a starting store, hand out a false log: one that contradicts what another has committed, or whose index is about to overflow. The Raft library can then fail for good.
3. Fill Raft's state up to its limit of 32 MiB, with keys that nobody deletes.

We tried letting a replica cosign a later value of Raft's. The slot was then decided, but a liar got certificates for both values, which could reverse a verdict. `TestAReplicaCosignsOneValueForASlotEvenAfterARestart` fails so.

No narrower rule for changing one's mind is safe. Two honest replicas have cosigned one value and the third another, and the liar may hold a certificate for the first that it has shown to nobody. The third may change its mind only if it is sure that no certificate exists for its own value. But it would see the same if the silent replica were honest, and had cosigned its value together with a liar among the other two. That takes a view change with signed proofs, as in PBFT, which means replacing Raft, and would close the other two as well. It is possible, and was not built: it adds two signed and synced steps to every decision, whose locks must outlast old and empty disks. A mistake there would change evidence, whereas this bug loses no record and gives no wrong answer. The ninth promise allows the stop.

**Cost.** The parties must [sign a successor accord](../../docs/operate/replicas.md#a-lying-replica), and unfinished epochs get no verdicts.

**Test.** `TestALiarCannotUseUpTheTerms` and `TestALiarCannotHandAStartingStoreTheLastTerm`, in `internal/replica/raftkv`, and `TestRubbishInASlotIsPassedOver`, in `internal/replica`. There `TestTheAuditGoesOnOnceALiarIsTurnedOff` shows the two proposals, and is expected to fail.
