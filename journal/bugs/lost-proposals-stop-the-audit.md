# Losing format 3's proposals in an upgrade stopped the audit for good

**Found by** a review of the upgrade from data format 3.

**How it showed.** Two replicas had cosigned a value when the cluster stopped, and every replica's file `raft` was then lost. The slot could never be decided.

**Cause.** A replica that has cosigned votes for no other value, and its store has only the hash.

**Fix.** It asks every replica for the value. If none has that or a certificate, it takes the cosignature back. No honest node can have acted on the value, since a certificate is saved before it is shown.

That applies only to cosignatures from before the upgrade. Applied to all, it would undo the rule that a replica cosigns once, on which the slots rest even if the ballots have a fault.
A liar that has hidden the certificate can then have two for the slot. That needs the lost files as well, and so is a liar with a second fault. Making the value again was no option: a batch of reveals has a tap's signatures on random ciphertext.

**Test.** `TestASlotIsFinishedThoughFormat3sProposalsAreLost` showed the bug. It now restarts the replicas on stores without bookmarks, as an upgrade does. `TestNoCosignatureIsTakenBackWhileOneReplicaHasItsValue` guards the other side.
The first failed again with no cosignature taken back.
