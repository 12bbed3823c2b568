# A challenge whose opening is gone from every replica never ends (open)

**Found by** a review of the fixes to the replicas' storage.

**How it showed.** On the fake clock, an epoch's openings were deleted at every replica while two checkers were down. The epoch was never archived.

**Cause.** The reveal is on record, so the vaults do not send it again, and the checkers have nothing to replay.

**Fix.** None. No verdict would be right: a miss would blame the operator for the replicas' loss, and a match would pass a sample unchecked. So the opening must come again, and we worked out two ways on paper.

- A second reveal. A tap encrypts afresh each time, so it would name another blob. Each vote names its reveal's blob, and one checker may have voted already. That breaks the rule that a challenge has one reveal, which keeps verdicts final, and changes the bundle and its verifiers.
- The same blob again. Taps would have to encrypt deterministically, and the same tap, with the same key, would have to get the same joint opening from the vaults for an epoch that is settled. That is a new call through the relay, and still fails once that key is replaced.

Neither was built, since each is a large change for a loss at every replica at once, which no promise survives. The loss is reported, and [any copy of the files mends it](../../docs/operate/replicas.md#evidence-is-lost). Otherwise the parties sign a successor accord.

**Cost.** The challenge stays pending, and counts as bad.

**Test.** `TestAChallengeWhoseOpeningIsGoneFromEveryReplicaEnds`, in `test/replicas`, which is expected to fail.
