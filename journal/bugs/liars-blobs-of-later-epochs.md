# A liar's blobs of a later epoch stopped the links for good

**Found by** looking for a stop that one lying replica can cause.

**How it showed.** On crowded disks the links stayed down after the liar was turned off.

**Cause.** A full replica swept only the drawn epochs' blobs.

**Fix.** It also deletes those of epochs that have not begun.

False bundles are deleted only as later epochs are archived, which they can leave no room for. Deleting them sooner could delete a true bundle that a majority has endorsed, and would not stop a liar that is still on. So [a later fix](false-bundles-fill-the-reserve.md) keeps that room.

We found no other stop. Under each of the lying replica's ten tactics in every message, and under all together, no request fails and the audit keeps up.

**Cost.** None.

**Test.** `TestALiarsBlobsOfALaterEpochAreSweptFromFullDisks`, and `TestNoFalseMessagesOfOneReplicaFailARequestOrHoldUpTheAudit`.
