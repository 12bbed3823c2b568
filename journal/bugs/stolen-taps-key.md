# A stolen tap's key can stop its link, and frame the operator

**Found by** reading the journal's own list of what was left.

**How it showed.** On the fake clock, a thief kept opening lanes with a tap's key, and each ended the true tap's. A thief can also commit output that no vault holds, which ends as reveal-missed.

**Cause.** The key is all that a replica knows of a tap.

**Fix.** The operator can [withdraw the key](../two-signatures.md#a-key-is-withdrawn-and-not-replaced) alone. Replicas then fence its lane, open no other, and treat it as a replaced key: a later complaint gives only `receipt-unproven`. Before, an office that refused a new key could let the thief go on for ever.

Until the theft is noticed, no fix is possible in software. A thief that opens a lane sends what the tap would after a restart. One that commits output sends what the tap would if the operator had served it and kept no copy, which must be a miss. Having the operator [sign each frame](../signed-frames.md) would not stop that. And the key could still end lanes and sign false receipts, which is concealment. So taps are trusted, and their keys are sealed in.

**Cost.** What the key can use up is rationed, and other links go on serving. An amendment that replaces the key restores the link. A cheat that has opened its own tap can withdraw the key before anybody complains of a forged receipt. It is then unconfirmed instead of convicted, and loses that link until the office agrees. Earlier complaints count as before, and so does all that the lane committed, [but for misses in epochs that were not yet sealed](withdrawn-key-convicts-by-misses.md).

**Test.** `TestAWithdrawnTapKeyConvictsNobody`, `TestAWithdrawalUndoesNoComplaint` and `TestAStolenKeyStopsOnlyItsOwnLinkAndOnlyUntilItIsReplaced`, in `test/restarts`, and `TestTheAuditGoesOnThroughAFloodFromStolenKeys`, in `test/e2e`.
